# Stricter again

Each of these checks had been edited after it failed for a reason that was not the product's, and each edit had excused more
than that reason. The pattern is the lesson: excuse the thing that the lab itself did, by name, and nothing that resembles it.

| the check | had become | is now |
|---|---|---|
| a closed query is dropped in time | Frames were timed by the commits in them, to spare slow readers. That also spared any node that was behind. | They are timed as received, unless the lab throttled that client or cut that link. |
| … counted from | the client's send, so `cut-node` failed by chance | The same, unless the lab had cut that client's own link. Then from the cut's end, or from the answer to a later `open` if that is sooner. |
| no read of Postgres | Any resync excused any number of `COPY` statements. | One copy of each table, for each node and each epoch that a fault ended. |
| `mixed` | never had a fault of the records and one of Postgres together | It does, and `--fault a+b` does so on purpose. |
| a promotion | had no bound of its own | 120 s |

The commits are `634bd69`, `935e45c`, `5a29b69` and `23e3e23`.

**Not taken:** to start every grace period at the answer to a later `open`. It needs no word from the faults, but excuses
a node that is slow to read, which is the very bug of [230](0230-the-four-violations.md). Nor "no later patch may have the query":
that would never blame a node that forgets to wake an idle group.

## Found on the way

**A crash of Postgres wiped the evidence of reads.** `pg_stat_statements` starts afresh after a crash or a failover, and the lab
read it only at the two ends of a run. The tour that had both saw only its last seconds. It is now read every second of a run
with faults. It got in because the two-reading design was older than the faults.

**A truncated ledger broke promise 18.** A tick lists no changes for a table that it truncates, as views of it are opened afresh.
The ledger is read by no view, so a write in the same tick showed its effects and stayed pending. The hub now reads each group's
row again (`1499102`). We did not forbid `TRUNCATE` with a trigger, since apps' own tests do it between cases.

**`FuzzRestrictions` had failed once, and left no input.** Of 40 runs of half a second, one failed with only "context deadline
exceeded". That is a race in Go's fuzzer as `-fuzztime` runs out (golang/go#75804), and not ours. The first failure's output was not kept,
but a real one writes its input, and none was ever written. Give `-fuzztime` a count, such as `1000000x`.

**The simulation had no real record.** It is meant to run the real view, group, record and client code, crashing at every step. A record
was a list of keys that the simulation kept itself, as no case was large enough for the hub to write one. Nodes crashed only between
steps. Now the hub's own policy writes records, at a faster pace; they are encoded, land in any order, get lost or damaged, and are
amended by the gateway's code. A node or a client can crash after any message, tick or opening, and one test tries every such place
in turn. Only the table in Postgres and the queue before it are still stood in for.

## The same mistake, once more

`overload` on Quaydesk (`3a5ede3`, seed 2301) failed with four late drops, with the machine's load at 85. The fault lets a node run for a
millisecond and then freezes it in proportion, and there the histories show frames only every 2.5 to 4.5 s. Two closes were sent into such
freezes and heard at least 6 s later; the other two drops came in the second patch after they were due.

`6d8504c` counted a freeze of over a second as a cut of that node's links. Its reviewer showed that this excused too much: the freezes follow each other
within milliseconds, so they chained into one, and promise 12 was hardly tested in a run that then said "passed". It is undone. The check is as before,
and a run that breaks it after such freezes also says so.

It then failed in all five later runs of Quaydesk that had `overload`, one of them with no long freeze. In the one that was traced, a node with about a hundredth of
a core sent a client beats but no patch for 14 s, and the drops came with the next patch. The check's 5 s are then some 50 ms of the node's time.
Either the promise must allow that overload delays a drop as it does any patch, or such runs fail. We left both as they are.

One proof was widened (`d435720`, reviewed). In `mixed`, a wiped log "had no effect", because a new epoch had every client resyncing, and a resync gives no
samples. Its length now counts as the stall, for that proof only.

## Last tours

At `714e16c`, eighteen faults in two tours on each workload had no violation in 12,000 states. Two of the four runs were not valid. They had `migrate` straight after
`rolling-restart`, and `migrate` allows no lost socket, while the nodes were still handing clients over to even out. Leave time between those two. They were not made again.
