# 1212. Migrations on too few cores

**The problem.** The soak's `migrate-no-trigger` on Quaydesk failed four times, with recoveries of 31 to 52 s where 30 are allowed. `ee0da3d7` had passed with 20 s. We suspected [rounds](1210-a-tick-waits-for-the-last-ones-round.md).

**We found no regression in the node.** We swapped the node and the lab between `ee0da3d7` (old) and `bb4a5dad` (new). Each figure is one run on a busy, shared machine.

| cores | lab | node | recovery, s | seconds with a p99 over 1 s | dropped connections |
|--:|---|---|--:|--:|--:|
| 4 | old | old | 3 | 10 | 0 |
| 4 | new | new | 8; 5; 5 | 13; 15; 15 | 0; 1; 4 |
| 3 | old | old | 22 | 45 | 32 |
| 3 | old | new | 32 | 34 | 1 |
| 3 | new | old | 58 | 52 | 1 |
| 3 | new | new | 36 | 44 | 6 |

The run needs over three cores on average, and Postgres alone takes up to three at times. A recovery is an unbroken run of late seconds, so it depends on where the few good ones fall.
On four cores the new build's commit p99 was higher, at 2.2 to 3.9 s against 1.2 in the old build's one run. On three it was about half the old build's.
Every run with a dropped connection failed. Those that we looked at resemble [P51](bugs/P51-heartbeats-withheld-for-a-moments-lateness.md), which stays open.

**One waste, which both builds have.** A node replaces each of its 16 write connections for every new schema, and this run has about 50 schemas.
We tried `DEALLOCATE ALL; DISCARD PLANS` instead, unless a function may have copied an old type. Postgres then took 1.1 to 1.2 cores instead of 1.4 to 1.5.
But recovery on three cores still took 36 and 15 s, and all three runs dropped connections. So that is no mend.
