# What the seal, the relay and the rest cost the main job

**Problem.** The designs of entries 900 to 979 leave the engine alone, but they touch the tailer, the follower and every write. The crash once became five times slower without anybody noticing, so we timed `ee4c080f` and `c6a4eb04` in turn, three times each.

## The slice and the crash, side by side

Both ran at once on a 32-core VM, on 16 cores each: `scripts/measure.sh slice --tls --states 100`, and `scripts/measure.sh crash --scale 0.2 --commits 3000 --tls --states 100`. No run had a wrong answer. Waits are in ms.

| | `ee4c080f` | `c6a4eb04` |
|---|--:|--:|
| slice: commit to client, p99 | 843; 773; 1,141 | 1,798; 1,649; 1,141 |
| … clients a core | 8,900; 8,300; 8,300 | 7,700; 7,800; 8,300 |
| … KB a client | 209; 215; 213 | 220; 219; 216 |
| … the generator's own writes to Postgres, p99 | 65; 61; 501 | 1,798; 2,139; 650 |
| crash: seconds until the last client is current | 43; 46; 45 | 72; 48; 50 |
| … share resent | 17%; 18%; 18% | 28%; 22%; 20% |
| … misses | 4,131; 4,219; 3,976 | 6,988; 3,477; 5,554 |
| seconds for which the VM's cores waited for their host | 370; 425; 346 | 985; 584; 671 |

The new build's second slice is not valid, as its generator fell short. Every crash failed the lab's bound of 30 s.

**The new build was worse in nearly every pair, and these runs cannot say why.** The host took more from its runs. And `ee4c080f` itself had a p99 about seven times that on [an idle machine](../docs/figures.md#one-machine).
Our mistake was to run both loads at once: they shared a disk and a busy host, and Postgres's own commits stalled for up to 2 s.

## A smaller slice, alone

`scripts/measure.sh slice --tls --scale 0.1 --commits 3000 --clients 3000 --warmup 10 --states 10` keeps the slice's commits, and about its deliveries. It had a 32-core VM on a quiet host to itself.

| | `ee4c080f` | `ea8d32b7` |
|---|--:|--:|
| commit to client, median | 46; 44; 44 | 44; 44; 44 |
| … p99 | 85; 76; 76 | 76; 76; 80 |
| clients a core | 3,530; 3,920; 4,020 | 3,700; 3,930; 3,790 |
| KB a client | 197; 197; 197 | 199; 197; 195 |
| the generator's own writes to Postgres, p99 | 50; 7; 6 | 7; 6; 11 |

No run had a miss or a wrong answer. So a commit and a delivery cost what they did. That does not clear the full slice or the crash: each must still be compared by itself, on a quiet host.
