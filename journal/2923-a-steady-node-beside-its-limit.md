# 2923. A steady node beside its limit

**The bound of 15,000 clients a core is missed.** Five nodes on five cores serve 11,100 ([2920](2920-a-node-on-a-full-machine.md)), with a quarter of the target's commits and no tunnel. This entry has a small slice against two earlier builds, and what is left.

## A small slice

`scripts/measure.sh slice --tls --scale 0.16 --commits 800 --warmup 12 --seconds 30`: one node with three cores and 13,333 clients. The builds ran in turn, on nine cores of a **shared machine**. The slice at scale 1 on an idle machine was not run.
Other work took those cores during the third round's last two runs. In that of `da5f48c1` the lab itself was 2 s late, and 96 connections dropped. No answer was wrong. Waits are in ms.

| | `18a7216` | `cfea3f0c` | `da5f48c1` | bound |
|---|--:|--:|--:|--:|
| clients a core | 13,774; 14,245; 13,346 | 10,770; 10,139; 9,950 | 13,188; 12,995; 12,698 | 1.15 times |
| KB a client | 102; 103; 102 | 61; 61; 63 | 76; 76; 77 | 120 |
| commit, median | 12; 13; 14 | 38; 32; 47 | 85; 87; 146 | 100 |
| commit, p99 | 91; 103; 103 | 103; 101; 558 | 152; 159; 2,489 | 200 |
| open, p99 | 31; 34; 36 | 36; 25; 339 | 36; 47; 2,714 | 50 |
| first load, p99 | 52; 52; 59 | 76; 48; 880 | 67; 159; 3,838 | 100 |
| the hot row's worst try | 125; 175; 184 | 127; 139; 669 | 151; 151; 2,754 | 250 |

That is 1.28 times the release's clients a core, and 0.94 of the first engine's, whose waits are far shorter.
**The first load of 159 ms is not traced.** This node uses just one core's worth, and may now stay on one core until work has waited 25 ms. If that is the cause, `workPerCore` in `internal/sys/cores` should fall below 1.

## Where the time goes

Four nodes of 8,000 clients at `4e08d126`, with placement and spares. They made 40,000 writes and 400 handshakes a second, and used 2.8 cores by their profiles.

| | share | each takes | the least that we can see |
|---|--:|--:|---|
| writing to sockets | 21% | 15 µs | 13 of those are the kernel's. Only fewer frames help. |
| hydrating and repairing | 14% | 1.8 µs for a row that is read | about 1, for its misses in the cache |
| the engine's queue and lock | 13% | 10 µs for each patch, with all other tasks | 2, as in a burst |
| making patches | 10% | 0.6 µs for a row | about a third |
| handshakes, accepting and closing | 10% | 0.7 ms | 0.2, which is their cryptography with warm caches |
| hellos, messages and compiling | 8% | | |
| following the log | 4% | 40 µs for a commit, on each node | It is 0.1 of a core at the target's rate, and forced on five nodes a machine by 20,000 files a process. |
| the collector | 4% | 0.4 s every 13 s | Half would cost 27 KB more for each client. |
| Go's scheduler | 4% | | 1.5%, on one core |
| clients' writes, records, and the rest | 12% | | |

**The hot row is the kernel's.** With no other load, a node of three cores had it at 10,000 clients within 86 ms. The engine took about 4 µs for each, and the write 12. On the target a tunnel adds about 30.
So each machine needs 1.4 core-seconds, and its other work leaves it under two cores of eight. No change to patches can bring that to 550 ms; idle cores can.

We did not work on the unloaded median, which is the fence's ([2740](2740-what-sets-the-length-of-a-tick.md)).
