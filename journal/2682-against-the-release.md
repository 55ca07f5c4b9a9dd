# 2682. Against the release, on a machine whose host was busy

These runs compare `25efa812` with the release `cfea3f0c`, in turn, with TLS. Every client checked its digest, and three states of each run were compared with SQL. No run that gave a report had a wrong answer.

**They settle less than we wanted.** The first four cases ran on an idle machine with 32 cores of an AMD EPYC, but its host kept those cores waiting: for 1,185, 588 and 659 core-seconds in the old build's rounds, and 2,092, 341 and 193 in the new one's.
That is 3 to 14% of all their time. We also ran two cases at once to save time, which was a mistake for the slice and the tight crash. Both builds were far slower than in [2570](2570-the-crowd-and-bulk-jobs-on-an-idle-machine.md), so compare only within a table.

One lab served both builds. Each round ran this in a build's checkout, with `--no-assertions` added for the release:

```sh
F="--levada $PWD/bin/levada --tls --states 3 --spot-checks 3 --full-clients 10 --warmup 15"
taskset -c 0-11 ../candidate/bin/ceilings writes -rows 1000000 -unlimited -port 3100 &
taskset -c 12-31 ../candidate/scripts/measure.sh crash $F --seconds 25; wait
taskset -c 0-13 ../candidate/scripts/measure.sh slice $F &
taskset -c 14-31 ../candidate/scripts/measure.sh tight-crash $F --seconds 25; wait
```

No clients were taken out. With spares, each of two nodes holds one socket for each of the 16,666 clients, which fits its files. Over 99% of those that moved came by their spares. Waits are in ms.

## The crash

| | `cfea3f0c` | `25efa812` | bound |
|---|--:|--:|--:|
| until the last is current, s | 19.2; 18.6; 19.6 | 12.4; 4.2; 4.9 | 3 |
| until the last is welcomed, s | 17.8; 17.4; 18.3 | 1.0; 0.8; 0.9 | |
| the others' p99 | 807; 899; 1,649 | 596; 558; 583 | 700 |
| bytes to resume without the handshake, % | 12.2; 11.8; 11.9 | 8.7; 4.9; 5.3 | 10 |
| commit p99 outside the failure | 1,069; 571; 440 | 740; 235; 470 | |
| busy cores | 2.91; 3.02; 2.95 | 2.78; 2.24; 2.31 | |
| KB a client | 105; 103; 103 | 166; 137; 151 | |

**The bound of 3 s is missed.** The new build won each round, but the release took 9 to 11 s in 2570, so the ratio here probably flatters it. Its memory is higher by a third to three fifths.

The lab counted about 2,640 commits a second for the new build and 3,000 for the old, though the generators met their rates in both. Clients' writes probably share commits more often now. We did not check that.

## The tight crash

Both first rounds were cut off after 330 s without a report, and there was no time for the new build's third.

| | `cfea3f0c`, rounds 2 and 3 | `25efa812`, round 2 | bound |
|---|--:|--:|--:|
| until the last is current, s | 12.3; 18.3 | 25.6 | 7 |
| until the last is welcomed, s | 7.1; 16.1 | 20.1 | |
| the others' p99 | 790; 919 | 2,774 | |
| the lab's own lag, p99 | 9; 9 | 85 | |
| KB a client | 123; 124 | 155 | |

**The one new run is worse than both old ones.** Of its 3,284 clients, 3,258 used a spare, and half were current after 7.1 s. We have not traced the rest. [2720](2720-a-spare-socket-that-watches.md) measured 13.7 and 8.8 s with the machine to itself.

## The slice

**Neither new run is valid,** since Postgres fell short of the 2,933 direct writes a second. The third was not made. Direct writes waited for seconds with both builds, beside a second database of that size on the same disk.
We did not establish that this alone is the cause, so the slice needs to be run again by itself.

| | `cfea3f0c` | `25efa812`, not valid | bound |
|---|--:|--:|--:|
| direct writes a second | enough | 1,250; 2,750 | |
| … their p99, s | 6.9; 4.1; 1.1 | 44; 2.9 | |
| commit, median | 67; 52; 56 | 245; 87 | 100 |
| commit, p99 | 431; 362; 431 | 1,117; 347 | 200 |
| the hot row's worst try | 672; 878; 577 | 1,347; 609 | 250 |
| clients a core | 7,623; 8,135; 7,806 | 10,956; 10,778 | 1.15 times |
| KB a client | 94; 93; 94 | 109; 110 | 120 |

## Row writes

| | `cfea3f0c` | `25efa812` |
|---|--:|--:|
| writes a second | 3,955; 5,630; 11,922 | 14,557; 19,896; 8,049 |
| pgbench, just afterwards | 1,648; 2,584; 5,221 | 10,940; 14,700; 3,860 |
| their ratio | 2.40; 2.18; 2.28 | 1.33; 1.35; 2.09 |
| a write's p99 | 518; 359; 88 | 65; 52; 126 |

The new rate is higher in two rounds of three, and its ratio is lower in all. But pgbench itself varied ninefold, while the crash was starting beside it. So this shows only that Levada again outruns pgbench, where 2570 had 0.78.

## Two apps that no change was tuned on

These ran on our shared machine, one at a time on nine cores of their own, while its other cores were very busy. Trust the cores and the memory more than the waits.

```sh
scripts/measure.sh awkward --workload examples/APP/workload --scale 0.5 $F   # 6,667 clients, three cores for the node
```

| | `cfea3f0c` | `25efa812` | bound |
|---|--:|--:|--:|
| Chalkmere: commit p99 | 450; 960; 450 | 354; 664; 362 | 250 |
| … the longest wait beside a large change | 309; 757; 318 | 283; 462; 239 | 250 |
| … clients a core | 13,047; 13,254; 12,699 | 16,026; 15,362; 16,341 | 1.15 times |
| … KB a client | 60; 61; 61 | 71; 73; 71 | 200 |
| Sunreach: commit p99 | 83; 339; 117 | 215; 215; 143 | 250 |
| … the longest wait beside a large change | 227; 363; 217 | 213; 255; 166 | 250 |
| … clients a core | 11,455; 11,535; 10,841 | 12,603; 11,800; 12,415 | 1.15 times |
| … KB a client | 47; 48; 49 | 65; 65; 64 | 200 |

By the medians, Chalkmere gains 1.23 times in clients a core, and still misses its p99. Sunreach gains only 1.08 times, and its median commit has gone from 11 to 26 ms. The backfill in batches was not run.
