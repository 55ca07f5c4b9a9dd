# 1011. One pacer

**The problem.** Seven delays lay on a change's way, in five packages, and they added up. The slice's median was 42 ms, of which the busy hold was 30. A tick waited up to 250 ms for any late task, also inside a commit.

| delay | was | is |
|---|---|---|
| between ticks | 5 ms | 5 ms, and 10 when the cores are full; never while more has been read |
| a tick's wait for late tasks | up to 250 ms | gone: a view that is behind takes its ticks as one |
| between a client's patches | 10 ms | gone |
| the busy hold | 50 ms, from the repair's end | the one hold: 10 to 35 ms, from the tick's arrival |
| the gateway's hold | 80 to 460 ms; 200 in a crowd | the same hold, up to three times as long on a full link |
| the detection of bursts, which lifted the holds | 2,048 groups in 20 ms | gone: a quiet client is never held |
| a ready query's wait for its siblings | 25 ms | 10 ms |

## Whom to hold

We wrote down when each group had news, and replayed 25 s of that under several rules. Tallyboard had 10,000 clients and 900 commits a second, and Quaydesk 4,000 clients. The machine was busy, which spreads a commit's repairs out, so the counts of frames are somewhat high.

| rule | Tallyboard: frames a second | mean wait, ms | Quaydesk: frames | wait |
|---|--:|--:|--:|--:|
| none | 33,400 | 0 | 4,990 | 0 |
| a gap of 40 ms after each patch | 25,100 | 11 | 4,720 | 7 |
| hold 50 ms, within 150 ms of a patch (the old rule, without its switch) | 19,500 | 27 | 4,450 | 19 |
| hold 40 ms, everybody | 19,900 | 32 | 3,800 | 38 |
| hold 40 ms, within 160 ms of a patch | 20,600 | 22 | 4,470 | 16 |
| **hold 40 ms, if the client's changes are on average under 160 ms apart** | 20,800 | 19 | 4,970 | 0.6 |
| the same with 30 ms; with 20 ms | 22,500; 24,500 | 15; 11 | | |

The client's own rhythm gets nearly all of the saving, and leaves an app without busy clients alone. So the node's count of repeats ([695](0695-holding-busy-clients.md)) could go.

## Holding, or not

The slice at scale 0.1, with 10,000 clients, 900 commits a second and TLS, on three cores. Those were not shared, but the rest of the machine was idle only in the first run. So trust the counts and the medians, and not the cores or the tails.

| | patches a second | commit, median | p99 without the hot row | the node's ms a second in `sendto` |
|---|--:|--:|--:|--:|
| before | 19,300 | 42 | 80 | 278 |
| the pacer (`513bbad8`) | 21,900 | 31 | 65 | 314 |
| the pacer with `--hold 1ms` | 30,500 | 13 | 61 | 412 |

**No hold gives the aim of 15 ms at the median, and costs a quarter more cores** (1.41 against 1.13). It does not help the p99, which the hot row and the collector set. So the default holds, and `--hold` is the operator's choice.

980 would have held only from 30% of the cores on. But the slice uses about a quarter of its cores, and frames are the largest part of what it costs. So the whole budget is used from 20%.
A longer hold for full cores was asked for, to help a crowd of arrivals. We left it out: one costly query can fill idle cores, and would then delay everybody.

**Not tried:** the stretch for a full link, which only separate machines have. It keeps about what those had before, 105 ms against 80 to 160.

## With the rest of the flat engine

The same run at `c6db936c`, one of each. The node's three cores were its own, but the machine's load was over 100 on 32 cores, which makes all work slower.

| | commit: median; p99 | hot row: median; worst | a bystander's longest wait | open; first load, p99 | cores |
|---|---|---|--:|---|--:|
| as it is | 29; 67 | 68; 97 | 76 | 17; 44 | 1.16 |
| `GOMAXPROCS=3` | 30; 76 | worst 99 | | 24; 54 | 1.35 |

Earlier runs had stalls of 100 to 500 ms with only one core busy. We suspected that the node ran on too few cores ([172](0172-fewer-cores.md)). But all three cores did no better, and these runs had no such stall. By then the heap was no longer collapsed into huge pages every 5 s, which is the likelier cause.
