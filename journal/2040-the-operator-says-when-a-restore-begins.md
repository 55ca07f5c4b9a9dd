# The operator says when a restore begins

## The problem

[The seal](0900-seal-the-identity.md) notices a restore because a table or Levada's ledger of writes has become another object. Some restores replace no such object: one that refills a table, or replaces a table that clients do not write.
And every restore in place drops triggers before it replaces anything. Testers had queued writes reach new rows in the first case (TP2, RS2, FT2), and saved without a trigger in the second (TP10).
[Scripts](../lab/plain/README.md) show the same with no Levada: to Postgres these are an app's own statements.

`levada resume` also had to decide what to do when the ledger and the tables might be from different moments. It looked for triggers and functions that could have written a table which the dump lacked, and had each waiting write checked against those tables at its commit.
That both dropped good writes (CK9) and applied some twice (CK10).

## The decision

`levada pause` sets a flag in the seal, and all writes wait until `levada resume`. That command asks one question: are the ledger, the record of deliveries (the *fence*) and all tables from one moment?
If so, the fence knows exactly what each device has lost. If not, it starts a *generation*, which [holds](2020-postgres-holds-a-write-inside-its-claim.md) every earlier write for its user to judge.

| it finds | new generation |
|---|---|
| no schema `levada`, or an earlier release's | Always. Such a backup has no fence, and a fence that stayed in place would vouch for lost rows. |
| `--whole` or `--migrated` | No. |
| `--rows-only`, or that Levada's own tables were emptied and refilled | Yes. We used to infer from the files' numbers which tables had been refilled, but any earlier `TRUNCATE` looks the same. |
| a pause | Yes. A whole dump brings its own flag back, so this means that the ledger stayed, or that the dump was made in a pause. |
| a new ledger beside a table that stayed, or the reverse | Yes, whoever writes that table. |
| [a table that has come back without its rows](2042-a-dump-that-omits-rows.md) | Yes. |
| nothing | No, so `pg_upgrade` and a repeated command hold nothing. |

We first let a whole dump that was made in a pause count as one moment, since that is how a database is moved. The model found the history that breaks it: pause, restore some rows, dump, and restore that dump. A move now needs `--whole`.

## When has a pause taken effect?

It must not return while a write can still commit. A mutator runs in the app's backend, often under `REPEATABLE READ`, so its snapshot can be older than the flag.

| option | verdict |
|---|---|
| Set the flag, and wait for the ledger's lock. | Misses a write that has read the flag and has yet to touch the ledger, and any with an older snapshot. |
| Rewrite the seal's table, which older snapshots then see as empty. | Needs an exclusive lock, so it waits behind `pg_dump`, and deliveries wait behind it. |
| Wait for all older snapshots, as `CREATE INDEX CONCURRENTLY` does. | Waits for any long report. |
| Keep the flag in a sequence. | That ignores snapshots, but cannot be cleared in the transaction that starts the generation. |
| **A write takes the ledger's lock first, and then asks whether the seal's row has a later version.** | Chosen, and the only one built. `currtid2` follows the row with the latest snapshot, and is called only if the row has an `xmax`. |

The check of the seal went from 22 to 31 µs a write, in three runs of 50,000 calls on a shared machine. The same lock makes `levada resume` exact about the writes under way.

## Killing the command

All that `levada resume` decides, it reads from the catalog in the one transaction that renews the seal, ends the pause and starts the generation. Earlier steps must therefore leave the evidence in place.
One did not: upgrading a very early dump made a seal that fitted. Such an upgrade now seals no ledger at all. A session lock keeps two commands apart, and both commands wait for the standbys, or a failover could take them back.
A repeat finds nothing, and holds nothing. The exception is `--rows-only`, which is the operator's word that rows have been restored again.

## A table that the write's own code uses

A row write checked the seal of its own tables, once it had their locks. Its trigger could use another synced table, which a restore without a pause had replaced since the write's claim. A test met that once by chance.
With the trigger stopped at a lock, it happened every time, and also through a cascade, a `RULE`, a default and a foreign key. A mutator was checked at its commit, but before the app's deferred triggers, so it had the same hole.

| option | verdict |
|---|---|
| Every write checks every seal at its end. | 31 µs at 5 tables and 95 µs at 200, for writes that cannot need it. |
| Find the tables that a trigger uses. | Its SQL can be computed. |
| Look at the transaction's locks. | Slower than the whole check, below hundreds of tables. |
| **Ask the catalog whether the change can run the app's code, and if so check every seal after that code.** | Chosen. |

The planner asks, so a prepared statement does so only after its table has been altered. The question is in the write's last statement, since only the change's own lock keeps out a new trigger. It runs the deferred triggers first. If they cannot run early, the write runs again, and its commit does the check.
A foreign key reads another table with no code. But it comes to name a new table only by altering the write's own, so the planner's question checks every seal too. A partitioned table always counts as having code, since a partition's new trigger invalidates no plan of the parent.

A mutator's check is a deferred trigger. It now queues itself again until no command has written since it last did, because only such a command can have queued another trigger behind it.

The same work found a race without event triggers. A tailer asked whether a partition had been restored, and then sealed the partitions in a later snapshot, which could show a restored one. Both steps are now one statement.
