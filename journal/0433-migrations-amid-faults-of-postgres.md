# Migrations amid faults of Postgres

**Problem.** A migration had never been run while Postgres crashed, failed over or lost the slot. The lab refused the pair, as both acted on Postgres ([370](0370-the-third-last-check.md)).

**The fault** (`21f64ce`). A crash at a fixed time would mostly fall between two steps. So beside a migration, a fault of Postgres is repeated through the run, each time 10 ms to 1 s after a step has begun;
a failover happens once, at a time that the seed draws. A step that is cut off is tried again, as a migration tool would. Its DDL leaves a number in the schema's comment, which tells whether it had committed.

An epoch may end only for a fault that ends one. Without the event trigger a crash may too, but only if no tailer gave another reason than the documented one. That happened in two runs.

**Runs.** Each of the six pairs ran twice on each example workload, with seeds from 43001 to 43120, at scale 0.002: 24 runs, with 110 injuries of Postgres. Two more added `kill-tailer+kill-node` and `cut-node+kill-log`.
**None had a violation, and none found a bug.** Two were not valid: I was building on the same three cores, and the lab's clients lagged by seconds. They were not run again with their seed. Only 200 to 500 states of each run were compared with SQL.
The bug of this kind that there was came from reading, and its moment is too short for these runs to meet ([432](0432-two-moments-too-late.md)).

After each restart the tailer replays from where Postgres last saved the slot, and meanwhile begins fills again that had finished. They are ignored, and cost a little time. I left that.

**`mixed`** passed 13 runs of 90 s: twelve on new seeds, and 37112 again for [430](0430-a-lock-that-meant-two-things.md). That seed had served nobody for 53 s. Now it did so twice for 10 to 15 s, once while Postgres was
stopped twice, and once while the copying node was starved. The longest stalls, up to 22 s, had a power cut in them. After a restart of Postgres, commits come 4 to 5 s later than the tailer does; that is probably the synchronous standby's pause before it reconnects.

**Not run:** a migration during a failover that the epoch survives, which needs Postgres 17's synchronised slots.
