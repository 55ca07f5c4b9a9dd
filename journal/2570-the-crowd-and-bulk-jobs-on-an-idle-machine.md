# 2570. Crowds and bulk jobs, on an idle machine

The changes of entries 2500 to 2640 were each steered by runs on a shared machine. These are the runs that judge them together: old and new in turn, three times each, on an idle virtual machine with 32 cores of an AMD EPYC.
That machine is about a third slower than the one that we develop on, so a node there is much nearer to full. Every client checked its digest, and a few states of each run were compared with SQL. None had a wrong answer.

## The slice and the crash

`scripts/measure.sh slice` and `crash`, with TLS, and one lab for both builds. Waits are in ms.

| | `cfea3f0c` | `ebdee6df` |
|---|--:|--:|
| slice: clients a core | 9,214; 9,324; 9,782 | 11,102; 10,902; 10,701 |
| … commit, median | 36; 32; 32 | 83; 83; 85 |
| … commit, p99 | 181; 131; 117 | 156; 140; 143 |
| … the hot row's worst try | 587; 212; 191 | 231; 173; 165 |
| … KB a client | 91; 91; 90 | 107; 107; 108 |
| crash: until the last is current, s | 9.3; 9.4; 10.8 | 5.7; 6.6; 6.8 |
| … the others' p99 | 292; 235; 370 | 546; 546; 546 |

The medians of clients a core differ by 1.17 times, and the worst pair by 1.09. That was bought with 50 ms at the median and 16 KB a client ([2563](2563-longer-delays-under-load.md)).

**Our first version of crowd mode gained nothing here:** 4.8, 8.7 and 9.8 s at `173dc7d7`, against 10.8, 9.0 and 7.1. We had tuned it where the survivor had twice the spare time.
The collection that it put off then fell on the crowd's last loads, and on the patches that had waited ([2561](2561-crowd-mode.md)). The table is from after that was mended.

**The crash still takes twice its bound of 3 s.** The two nodes use 2.4 cores before the death, and the survivor has four fifths of the clients. So about one of its three cores is left for the crowd.
We found no further part of a resume that could be removed and was over 3% of it. What remains is to have the views warm, and the handshakes done, before the death ([1054](1054-affinity-and-spare-sockets.md)).

## Bulk jobs

`lab/ceilings bulk -rows 1000000`, with six cores for Postgres and six for Levada. Each figure is a bystander's longest wait in seconds, and in brackets that of a bare reader of a slot with the same decoding memory.

| | `ac0e5b5a` | `f28feb8e` |
|---|--:|--:|
| one update of a million rows | 18.1 (10.3); 16.2 (10.3); 18.3 (10.0) | 6.2 (3.5); 6.4 (3.2); 7.0 (3.1) |
| five million rows that are not synced | 9.9 (11.3); 7.8 (8.0); 8.5 (8.8) | 0.68 (0.69); 0.65 (0.71); 0.68 (1.11) |
| batches of 1,000 | 0.60 (0.11); 0.22 (0.19); 0.28 (0.22) | 0.53 (0.36); 0.21 (0.20); 0.38 (0.30) |
| batches of 10,000 | 0.24 (0.15); 0.23 (0.39); 0.23 (0.15) | 0.19 (0.10); 0.19 (0.23); 0.21 (0.39) |

In the first row, a reader of the log waited as long as the bystander, so the node no longer adds anything. All the excess over the floor lay before it, which led to [the packet for each row](2500-a-large-commit-is-passed-on-as-it-comes.md#a-packet-for-each-row).
With that mended, at `2bde1413`, the update took 4.5, 5.1 and 4.7 s beside a floor of 5.3, 6.1 and 5.7. Those runs shared the machine with the two apps below, and the floor itself was slower than before, which we have not explained.

## Two apps that no change was tuned on

Chalkmere and Sunreach were written apart from this work, and first timed here. Each had ten cores, with three for the node, and 6,667 clients.

| | `cfea3f0c` | `2bde1413` |
|---|--:|--:|
| Chalkmere: commit p99, ms | 354; 378; 412 | 215; 339; 311 |
| … the longest wait beside a large change | 264; 295; 336 | 134; 295; 247 |
| … clients a core | 15,256; 15,221; 16,261 | 17,227; 17,545; 16,381 |
| Sunreach: commit p99, ms | 105; 110; 87 | 128; 123; 152 |
| … the longest wait beside a large change | 294; 212; 262 | 177; 131; 156 |
| … clients a core | 12,415; 12,100; 13,281 | 13,254; 13,634; 12,971 |

Chalkmere still misses the p99 of 250 ms in two runs of three. Neither gains the 1.15 times in clients a core. Both use only half a core.

**Row writes have become slower.** In the same runs, `lab/ceilings writes -rows 1000000 -unlimited` made 12,846, 19,145 and 19,814 a second at `cfea3f0c`, and 10,732, 10,775 and 10,630 now. That is 0.78 of pgbench's rate, from over 1.
We have not traced it. Its writers wait for each outcome, so the longer ticks under load may be a cause, and so may the fence.

## Three apps side by side

Each had ten cores, with three for the node, and 6,667 clients. In the first two rounds the host kept the machine's cores waiting for 94 to 558 core-seconds a run, and in the third for under one.

| | `cfea3f0c` | `99cd36ca` |
|---|--:|--:|
| Roarstand: commit p99, ms | 304; 156; 131 | 225; 724; 197 |
| … clients a core | 2,934; 2,962; 3,292 | 3,657; 3,639; 4,002 |
| Tollgarth: commit p99, ms | no report; no report; 11,337 | 137; 773; 131 |
| … KB a client | no report; no report; 1,872 | 86; 89; 87 |

A run without a report was cut off after 230 s. So were all six of Hawserline, whose checker needs minutes.
