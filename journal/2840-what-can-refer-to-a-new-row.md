# 2840. What can refer to a new row

## The problem

A device inserts customer 9, and shows it with its jobs. The node has sent no jobs for that customer, since it was not asked. Both clients called the empty list `complete`, on the ground that nothing can refer to a row that does not exist yet.
Only a foreign key makes that true. [An outside check](2662-an-outside-check-of-orders-restores-and-shared-writes.md) found 11 wrong answers among 1,863 in a schema without one (NR1). Our own random tests had no foreign keys either, but never drew a reference to an id that a later insert takes.

## The decision

**The node says which joins a validated foreign key backs, and a client relies on nothing else but a temporary id.** A table in the schema has `references`: for each, a table, and the columns that hold its key.

| in Postgres | a reference? |
|---|---|
| `NOT VALID`, or `NOT ENFORCED`, which Postgres also marks as not validated | no |
| to another unique column than the key | no: an earlier pending write may have freed that value |
| to the key and further columns, such as a tenant | only if those are `NOT NULL`, since Postgres does not check a row with a NULL in any |
| from or to a partitioned table | yes. Its further rows in `pg_constraint`, one for each partition of the target, are not. |
| deferred | yes: a version is a commit. A write that deletes a key and inserts it again has no new row. |
| to a table that is not served | no |

A note names the target by its OID and its columns' numbers, so a migration of the target needs no note of the tables that refer to it. The tailer resolves those whenever it seals a schema.
A client that stays on an old schema after a migration loses a dropped reference at that migration's version, as it does a changed default. Without event triggers, a lost foreign key counts as a migration, and a new one does not.

An earlier node, or a schema that was stored from one, has no references, so such answers are `partial` until the write is saved. An earlier client ignores them.

| option | why not |
|---|---|
| Drop the assumption | Every new row with a uuid would make each answer that shows its relations `partial`. |
| Use the columns' `refers` | It names no target, and is set for a key that is `NOT VALID`. |
| Have `levada generate` mark the relations | The app's schema outlives a dropped key, and the Go client has none. |

## What is left

Rows written with triggers disabled, or under `session_replication_role = replica`, can break a foreign key that Postgres still calls validated. Nothing in the catalog shows that afterwards.
