# 800. Runs of the black-box check

[The check](../lab/blackbox/README.md) judges [the promises](../lab/blackbox/PROMISES.md) from outside. This page has every run, failed ones too. Add later ones at its end.

A pass is ten runs, with the seeds from the one that it is given. `all.mjs` has their flags, in the order of the tables here.

## At `b9051ec`

Every run failed, because a count for each parent row was 0 when its relation had a composite key (Q2). The last run of the pass also lost a saved write in a failover to a standby that was not synchronous (U15).
We do not have those runs' seeds or figures.

## Seed 270105 at `2716f0f`: no run held

This was the check as it was written for `b9051ec`. Four runs at once had eight cores of a machine on which other tests ran, at a load of 50 to 110.
**Every run broke `no-wrong-patch`, `only-needed-rows` and `only-readable-rows`.** The table has what else it broke.

| seed | run | states | faults | also broken | p99 without faults, ms | `harness_loop_p99_ms` |
|--:|---|--:|--:|---|--:|--:|
| 270105 | 200 clients | 232,338 | 6 | | 37 | 13 |
| 270106 | faults in order | 52,495 | 3 | `within-a-second` | 1,439 | 97 |
| 270107 | two at once | 65,576 | 14 | `within-a-second`, `no-crash` | 1,276 | 197 |
| 270108 | synchronous standby, TLS | 83,066 | 12 | `within-a-second`, `no-crash` | 1,970 | 464 |
| 270109 | three at once, balancer | 39,013 | 12 | `within-a-second` | 2,265 | 207 |
| 270110 | restores, asynchronous standby | 29,487 | 8 | **`saved-is-kept`** | 258 | 50 |
| 270111 | migrations | 55,166 | 24 | | 214 | 43 |
| 270112 | one node | 44,326 | 14 | `within-a-second` | 1,582 | 97 |
| 270113 | chains, any query | 28,413 | 18 | | 577 | 210 |
| 270114 | failovers, asynchronous standby | 7,427 | 6 | **`saved-is-kept`** | 53 | 11 |

- **`saved-is-kept` is the product's fault** (U15). Failovers to a standby that was not synchronous lost writes that had been reported saved. The check said so 57 times at seed 270110, and once at 270114.
- **The three that every run broke are the check's own.** All three go by the rows that `wire.mjs` works out from the patches. It did not know [the brief content](../protocol/README.md#resuming), which came with `5ff01a6`, and whose places go by
  only some bits of each check. So it read the bitmap in another order than the node and the client, and kept the wrong rows from then on. Each report of `no-wrong-patch` was of its own digest. No client threw a patch away, and `one-version` held in every state.
  `58aefd2` teaches it that order, and changes no verdict. The protocol's page does not say that the order goes by the shortened checks; we took that from the client.
- **`no-crash` is not the product's.** The check's own proxy ended 14 and 41 times as it started, each time because something else had one of its ports. The Go tests draw theirs from 11,000 to 32,000, so do not run the check beside them, or give it a network namespace.
- **`within-a-second` is not decided.** The cores were full, and in those five runs the clients' own event loops stood still for 97 ms or more at p99. The largest run had the eight cores to itself, and took 37 ms. That points to the machine, but does not prove it.

All other verdicts held. Q2 did not show.

## A trial of the mended reader, at `2716f0f`

One small run had seed 270105, 16 clients and five faults of nodes, beside four others and at a load of 75. The three verdicts held, through 27 resumes by content.
It **failed** `no-crash`, since the proxy's port was taken again, and `within-a-second`, with 1,140 ms.

## Seed 270105 at `58aefd2`: five runs of ten held

The product is that of `2716f0f`, and only the check's reader differs. The pass had a network namespace, and again four runs at once on eight cores, at a load of 30 to 50.

| seed | states | faults | outcome | p99 without faults, ms | `harness_loop_p99_ms` |
|--:|--:|--:|---|--:|--:|
| 270105 | 230,167 | 6 | held | 53 | 22 |
| 270106 | 86,715 | 11 | **`within-a-second`** | 1,152 | 118 |
| 270107 | 52,284 | 14 | **`within-a-second`** | 1,909 | 80 |
| 270108 | 92,379 | 10 | held | 400 | 142 |
| 270109 | 41,223 | 15 | **`within-a-second`** | 2,417 | 437 |
| 270110 | 48,255 | 12 | **`saved-is-kept`**, 65 times (U15) | 371 | 52 |
| 270111 | 61,911 | 30 | held | 865 | 105 |
| 270112 | 36,680 | 12 | held | 229 | 33 |
| 270113 | 34,432 | 18 | held | 509 | 230 |
| 270114 | 7,792 | 6 | **`saved-is-kept`**, once (U15) | 61 | 7 |

The three verdicts that go by `wire.mjs` held in every run, and so did `no-crash`.

To tell whose fault `within-a-second` is, we ran the first ten seconds of two of those seeds again, one at a time, with `--reloads --seconds 10 --faults none`. Both held: 270106 with a p99 of 65 ms, and 270107 with 300 ms.
So the likely cause is that four runs shared eight cores. These two do not replace the failed runs, and 270109 was not tried alone. Give each run more than two cores on a busy machine, with a lower `CHECK_JOBS`.

## Seed 270205 at `1e04bce`: all ten runs held

The pass had a network namespace, and four runs at once on twenty cores, at a load of 9 to 40. The clients were not short of processor time.

| seed | states | faults | outcome | p99 without faults, ms | `harness_loop_p99_ms` | longest recovery, s |
|--:|--:|--:|---|--:|--:|--:|
| 270205 | 226,982 | 7 | held | 32 | 13 | 3.7 |
| 270206 | 91,612 | 11 | held | 38 | 9 | 2.3 |
| 270207 | 70,799 | 14 | held | 41 | 9 | 17.8 |
| 270208 | 59,000 | 22 | held | 30 | 8 | 5.0 |
| 270209 | 61,274 | 21 | held | 31 | 9 | 9.0 |
| 270210 | 54,955 | 10 | held | 107 | 21 | 15.3 |
| 270211 | 86,698 | 42 | held | 27 | 6 | 2.9 |
| 270212 | 51,809 | 12 | held | 32 | 8 | 9.4 |
| 270213 | 70,040 | 30 | held | 112 | 9 | 50.5 |
| 270214 | 7,168 | 4 | held | 37 | 8 | 2.4 |

`saved-is-kept` held through five failovers to an asynchronous standby, three of which came after it had been kept from replicating (U15). The check has only one standby, so it cannot show P32.

**Seed 270213 came near the limit of 60 s,** after six faults that included a restore of everything. A run that holds keeps no record, so we ran that seed once more with `--out`. It held, with 53,351 states, and that recovery took 33 s.
There the nodes were current after 6 s. Of the devices that did not go offline, the two slowest were among those whose tokens last 3 to 6 s. Each was turned away with `token_expired`, `ledger_behind` and `token_expired`, and backed off each time. We cannot say that the 50 s had the same cause.

## The planted bugs, seed 270205 at `1e04bce`: 14 of 15 were caught

This was their first run since the reader was changed. The seeds are 270205 to 270219, in the order of `all.mjs`. **`lost-delete`, at seed 270207, was not caught.** That is a gap in the check, and no fault of the product.

The plant keeps one delete from device 1, and `only-needed-rows` is judged only at the end. But device 1 has tokens that soon expire. It resumed by content 11 s after the plant struck, which takes away any row that is not needed.
So **the check misses a needless row that is readable and not shown, if its device later resumes by content.** We ran that plant five more times to trace this. None of these replaces the run that failed.

| seed | planted on | resumed by content afterwards | broken | `harness_loop_p99_ms` |
|--:|---|---|---|--:|
| 270207 | device 1 | yes | **not caught**; `within-a-second`, with 1,226 ms | 569 |
| 270220 | device 1 | yes | **not caught** | 418 |
| 270221 | device 1 | yes | only `one-version`, since the row was shown | 137 |
| 270222 | device 1 | yes | only `one-version` | 414 |
| 270207 | device 2, in a copy of the check | no | `only-needed-rows`, `one-version`, `only-readable-rows` | 9 |

The first four ran at once beside other runs, at a load of about 70. Their clients were starved, which is the likely cause of that `within-a-second`.
The last shows that the verdict works with the present reader. The check is unchanged: the plant should strike a device that stays connected, and the verdict should be judged more often than once.

## Seed 270305 at `1e04bce`, with the first reader: no run held

This was the check as it was written for `b9051ec`, which knows neither brief nor salted contents. Five runs went at once, at a load of 16 to 66.
**Nine runs broke `no-wrong-patch`, `only-needed-rows` and `only-readable-rows`, and nothing else. One could not be judged.**

| seed | states | faults | outcome | p99 without faults, ms | `harness_loop_p99_ms` |
|--:|--:|--:|---|--:|--:|
| 270305 | 224,500 | 5 | those three | 33 | 10 |
| 270306 | 99,257 | 11 | those three | 237 | 16 |
| 270307 | 85,681 | 20 | those three | 463 | 29 |
| 270308 | 82,430 | 24 | those three | 118 | 12 |
| 270309 | 66,928 | 24 | those three | 267 | 24 |
| 270310 | 56,923 | 10 | those three | 109 | 15 |
| 270311 | | | **could not be judged** | | |
| 270312 | 45,687 | 14 | those three | 37 | 8 |
| 270313 | 43,078 | 18 | those three | 128 | 7 |
| 270314 | 8,403 | 5 | those three | 19 | 4 |

- **The three are the old reader's,** as at seed 270105. It orders a device's rows by another hash than the node and the client, and so keeps the wrong ones. Every report of `no-wrong-patch` was of its own digest.
  Each of those, and each of `only-needed-rows`, came after that device had resumed by content. We did not go through those of `only-readable-rows`, which go by the same rows. No client threw a patch away, and `one-version` held in every state.
- **At 270311 both client processes ended in the old `wire.mjs`,** just after a `rewrite-key`. It took a row for kept whose table was not in the schema. The record then lacked writes, and `check.mjs` failed on it.
  The wrong order would explain that, but we did not prove it. The present reader has the same line, and went through the same kinds of fault at 270211.

## Seed 270405 at `d1adc2d`: seven runs of ten held

Three runs at once had six cores, on a machine at a load of 25 to 50. **From about 60 s to 125 s into the runs 270406 to 270408, we ran three trials of our own on the same six cores.** That was our mistake, and it starved those runs after their
`harness_loop_p99_ms` had been taken. The trials' own was 265 and 311.

| seed | states | faults | outcome | `harness_loop_p99_ms` |
|--:|--:|--:|---|--:|
| 270405 | 196,592 | 5 | held | |
| 270406 | 47,649 | 8 | held; its time was over before the last three of its faults | |
| 270407 | 28,901 | 4 | **`convergence`** | 86 |
| 270408 | 68,311 | 4 | **`convergence`** | 75 |
| 270409 | 51,716 | 18 | **`within-a-second`**, with 2,293 ms | 148 |
| 270410 | 40,311 | 10 | held | |
| 270411 | 67,220 | 30 | held | |
| 270412 | 41,094 | 12 | held | |
| 270413 | 39,626 | 30 | held | |
| 270414 | 5,425 | 3 | held | |

No run showed a wrong row or lost a write, and in both that broke `convergence` every device was right by the end.

- **270407:** 60 s after `roll-back-everything` with `big-commit`, eight devices were stale. The five that waited longest, for 44 to 66 s, all had tokens that last 3 to 6 s. A client sends no fresh token before its first patch,
  so a socket ends if that patch takes longer than the token lasts. The last two got through just after the load ended, when their tokens last longer. That is [P50](bugs/P50-a-token-expired-while-its-client-waited.md).
- **270408:** during the minute after `crash-postgres` with `apply-rules`, some device always had a write that was over 1.5 s old. Writes went on being settled throughout, with a median of 0.3 to 3 s. That minute was the one of our trials.
- **270409** had starved clients, by its own figure.

## New scenes and faults, against `b9051ec`

The check gained six scenes, three faults that cut off part of a cluster, and two locales. To see that each can fail, we ran it against the binary and the packages of `b9051ec`, whose bugs are known. The scenes had the seed 1.

| run | broken there | bug |
|---|---|---|
| `words --locale icu` | no node became ready | Q1 |
| `writes` | `upsert-takes-effect`; `untouched-stays`; `whole-or-nothing`, `rejected-has-no-effect` and `right-outcome` | W3; Q3; W4 |
| `writes --faults lock` | `right-outcome`: two writes were given up | W1 |
| `writes --faults outage` | `right-outcome`: four writes were given up. None was, until a tenth of the backend's answers were made slow. | W2 |
| `tabs` | `convergence`, with `write_gap` for ever | C4 |
| `feed` | `one-version`: posts lacked their marks. That did not show until some marks were made slow to read. | E1 |
| `shapes` | `one-version`: a detached partition's rows were shown. The nodes also logged damaged copies, which no verdict judges. | U7; likely L1 |
| `hostile` | `delays-only-itself` and `bounded-memory`. The node never gave its memory back, so the last two attacks cannot be told from the one before. | S2, S3, S4 |
| `long-strand-node` and `strand-node-and-restart-others`, seed 3 | `hands-over`, `says-so` | P3, P4 |
| `strand-holder-with-log`, seed 4 | `majority-goes-on` | L3 |

Nothing here makes E8's million changes under a slow view.

The same trials at `d1adc2d` held, but for three. `words --locale libc` at seed 2 broke `one-version`, since a final sigma was ordered before σ and Σ (Q20). `hostile` broke `bounded-memory`, since one hello took 2 GiB (S5).
And one trial of the bank broke `no-crash`, since another program had a node's port; later runs had a network namespace. The trial of `strand-node-and-restart-others` held, but a drain in it disconnected 20 clients, which is [P40](bugs/P40-a-drain-right-after-a-peers-start.md).

## The planted bugs, seed 270505: 23 of 27 were caught

The product was that of the hour after `d1adc2d`. Five runs went at once, at a load of 70 to 80. `only-needed-rows` is now judged throughout a run, and `lost-delete` strikes a device that stays connected.
It was caught, and so was the new `late-delete`, which is made good after 4 s. So were the eleven plants of the scenes. **Four older plants were missed,** each since it depended on chance:

| plant | seed | why | now |
|---|--:|---|---|
| `late-row`, `late-aggregate` | 270505, 270506 | The row came 20 ms late, and the starved client showed nothing in that time. | It strikes twice a second, on a device that stays connected. |
| `double` | 270511 | It strikes at the 100th call of a mutator, and the starved run seems not to have got that far. | It strikes at the 20th. |
| `lost-save` | 270518 | The seed drew a failover in which the standby had missed nothing. | The standby always misses something. |

## Seed 270605 at `e6063c9`: 15 runs of 22 held

This was the first pass with the new runs, which have the seeds from 270615. It took 14 minutes, with three runs at once on six cores, at a load of 55 to 99.

| seed | run | states | faults | outcome | `harness_loop_p99_ms` |
|--:|---|--:|--:|---|--:|
| 270605 | 200 clients | 183,332 | 5 | held | |
| 270606 | faults in order | 43,579 | 9 | **those five**, and `within-a-second` with 2,646 ms | 356 |
| 270607 | two at once | 41,751 | 12 | **those five**, and `within-a-second` with 2,275 ms | 264 |
| 270608 | synchronous standby, TLS | 91,530 | 10 | **`within-a-second`**, with 1,444 ms | 673 |
| 270609 | three at once, balancer | 35,584 | 15 | **those five**, and `within-a-second` with 1,563 ms | 252 |
| 270610 | restores | 31,463 | 8 | **those five**, and `within-a-second` with 1,871 ms | 277 |
| 270611 | migrations | 55,942 | 30 | **those five**, and `within-a-second` with 2,215 ms | 432 |
| 270612 | one node | 37,702 | 12 | **those five** | 40 |
| 270613 | chains, any query | 41,250 | 24 | held | |
| 270614 | failovers | 6,843 | 2 | held | |
| 270615, 270616 | parts of the cluster cut off, in en_US | 56,970 | 4 | held | |
| 270617 to 270626 | the ten runs of scenes | 49,937 | 97 | held | |

- **Those five** are `rejected-shown`, `saved-means-committed`, `right-outcome`, `one-version` and `real-ids`, in each run with `--reloads`. **They are the product's fault,** [P41](bugs/P41-loaded-before-it-is-shown.md):
  a client said that it was loaded, and had no pending write, before it showed those that it had stored. The device took those for saved. Every example that the runs printed is of a device with IndexedDB.
- **`within-a-second` is not decided.** The clients were starved in all six runs.

## The planted bugs, seed 270705 at `010c7a0`: all 27 were caught

Five runs went at once, at a load of up to 76. **In the run of `late-detach`, seed 270729, a process also ended by itself, and we do not know which.** `all.mjs` had removed the record, as of any plant that is caught.
It now fails such a run, and keeps its record. Four more runs of that seed and plant, one without the plant, and one at 270733 had no crash.

## Seed 270805 at `6bcf37b`, with P41 mended by hand: 20 runs of 22 held

P41 was still open, and would have hidden anything else in six runs. So **the built client had one line changed,** to make `loaded` wait for the screen. Three runs went at once on six cores, at a load of 35 to 55.

| seed | states | faults | outcome | `harness_loop_p99_ms` |
|--:|--:|--:|---|--:|
| 270805 | 249,633 | 6 | held | |
| 270806 | 98,775 | 11 | held | |
| 270807 | 41,308 | 12 | **`within-a-second`**, with 2,126 ms | 318 |
| 270808 | 83,470 | 18 | held | |
| 270809 | 59,295 | 18 | **`within-a-second`**, with 1,590 ms | 69 |
| 270810 to 270814 | 214,855 | 79 | held | |
| 270815, 270816 | 50,980 | 4 | held | |
| 270817 to 270826 | 48,156 | 99 | held | |

The clients of 270807 were starved. **Those of 270809 were not, by our own rule of 100 ms.** In both, the nodes were in time: no patch came over 650 and 304 ms after the commit of its version.
The rest passed on the devices, and mostly on those with the check's imitation of IndexedDB, which needs a turn of a busy event loop for each request. So the check's own storage is the likely cause, but we did not prove it.

To look for the crash of seed 270729, `shapes` then ran 21 times for 15 s, seven at once, with the seeds 270901 to 270907, 270911 to 270917 and 270921 to 270927. All held. **That crash is still unexplained.**

## Four runs at `ccd48ae2`, after the fixes of P40 and P41

| seed | run | states | faults | outcome | `harness_loop_p99_ms` |
|--:|---|--:|--:|---|--:|
| 271005 | `--reloads --overlap 2` | 34,514 | 6 | **`within-a-second`**, with starved clients; P41's five verdicts held | 213 |
| 271006 | `strand-node-and-restart-others` | 12,839 | 1 | held, and nobody was disconnected | 63 |
| 271007 | `tabs` | 1,307 | 32 | held | 41 |
| 271008 | `writes` | 2,671 | 6 | held | 16 |

## Seed 270905 at `f4ec6db2`: 21 runs of 22 held

Three runs at once had eight cores and a network namespace, at a load of 59 to 100. A first start had no namespace, and we stopped it after 6 s, before it had any verdict.
A few unit tests ran on the same cores during the first run, at the lowest priority.

| seed | states | faults | outcome | p99 without faults, ms | `harness_loop_p99_ms` |
|--:|--:|--:|---|--:|--:|
| 270905 | 214,332 | 6 | held | 68 | 24 |
| 270906 | 93,112 | 11 | held | 386 | 50 |
| 270907 | 50,075 | 12 | held | 523 | 80 |
| 270908 | 65,423 | 20 | held | 150 | 48 |
| 270909 | 54,517 | 21 | held | 164 | 24 |
| 270910 | 46,665 | 10 | held | 416 | 25 |
| 270911 | 70,967 | 33 | held | 110 | 18 |
| 270912 | 41,119 | 14 | held | 68 | 17 |
| 270913 | 47,356 | 30 | held | 143 | 16 |
| 270914 | 8,020 | 4 | held | 267 | 38 |
| 270915, 270916 | 54,238 | 4 | held | 66, 37 | 14, 10 |
| 270917 to 270920 | 22,777 | 15 | held | | 5 |
| 270921, `tabs` | 2,145 | 46 | **`right-outcome`**, 141 times | | 7 |
| 270922 to 270926 | 24,865 | 42 | held | | 5 to 7 |

At 270921, seven tabs whose storage had filled up rejected valid writes as `storage`. None of those writes took effect, and no other was lost or repeated. There were two causes.

- **The scene was out of date.** Since C70, such a tab rejects writes until the device's queue has been sent. The scene now allows that, but only in a tab whose storage was filled, and only while there may be a queue.
- **The tabs went on rejecting after that, which is the product's fault,** [P60](bugs/P60-a-tab-without-localstorage-stays-blocked.md). That happens only without `localStorage`, and the check's browser had none.
  It has one now, as a page has. So the standard pass no longer shows P60, which has a test of its own.

We tried the changed scene six times at once, on the product of `c312db07`. None of these replaces the run that failed.

| seed | run | outcome |
|--:|---|---|
| 270921, 270931 to 270933 | `tabs` | held, with 4, 54, 58 and 26 such rejections |
| 270921 | with `localStorage` taken away again | **`right-outcome`**, for 104 of 108 rejections, so the scene still tells P60 from what is allowed |
| 270934 | `--plant silent-quota` | caught |

## Seed 271005 at `5ab909d8`: 20 runs of 22 held

Six runs at once had all 32 cores and a network namespace, at a load of 10 to 25. The seeds 271005 to 271008 had been used once before, with other flags.

| seed | states | faults | outcome | p99 without faults, ms | `harness_loop_p99_ms` |
|--:|--:|--:|---|--:|--:|
| 271005 | 222,140 | 5 | held | 34 | 14 |
| 271006 | 96,362 | 11 | held | 48 | 12 |
| 271007 | 66,066 | 16 | held | 51 | 11 |
| 271008 | 61,240 | 26 | held | 49 | 9 |
| 271009 | 61,856 | 24 | held | 58 | 12 |
| 271010 | 53,332 | 12 | held | 56 | 11 |
| 271011 | 91,019 | 33 | held | 60 | 11 |
| 271012 | 45,477 | 12 | held | 35 | 9 |
| 271013 | 43,346 | 24 | held | 112 | 10 |
| 271014 | 8,626 | 6 | held | 22 | 5 |
| 271015, 271016 | 55,290 | 4 | held | 18, 19 | 5 |
| 271017 to 271019 | 23,332 | 9 | held | | 4 |
| 271020, `hostile` | 1,078 | 6 | **`bounded-memory`**, with 1,115 MiB | | 3 |
| 271021, `tabs` | 2,479 | 43 | **`right-outcome`**, six times | | 4 |
| 271022 to 271026 | 25,672 | 42 | held | | |

**Both are the product's fault.** At 271020 one user took too much of a node's memory, which is [P62](bugs/P62-wide-queries-on-many-cores.md). At 271021 a tab rejected writes though nothing was queued, which is [P61](bugs/P61-two-tabs-leave-a-note-of-no-queue.md).

To trace P62 and write its test, we ran that attack nine more times, alone but for the second line.

| seed | cores | growth, MiB | outcome |
|--:|---|--:|---|
| 271031, 271041 to 271044 | 32 | 1,122, 1,514, 1,044, 1,427, 1,312 | **`bounded-memory`** |
| 1, the whole scene | 32 | 1,318 | **`bounded-memory`** |
| 1 | 32, with `GOMAXPROCS=32` | 516 | held |
| 1 | 8, with `GOMAXPROCS=32` | 443 | held |
| 271032 | 8 | 437 | held |

Neither this pass nor the last showed a wrong row, lost or repeated a write, or had a crash. Nor did they break `within-a-second`, so they do not tell us the cause at seed 270809.

## Seed 270106 at `133ab6a7`: 21 runs of 22 held

Three runs at once shared eight cores, at a load of 50 to 80. Some of the seeds 270106 to 270127 had been used before, with an earlier check.
Seed 270110 broke **`within-a-second`**, with a p99 of 1,815 ms before any fault, while the clients' own loop was 261 ms late. With the same flags and less beside it, it held, with 50 ms. We take the first for the machine, and did not prove that.

Single runs, while the bugs of [830](0830-testers-at-work.md) were mended:

| seed | run | outcome |
|--:|---|---|
| 270905 | `tabs` | **`right-outcome`** once, which was H50; it held after that fix |
| 270921, 271005, 271021 | `tabs`, after the fixes of P60 and P61 | held |
| 1 | restores, after the fix of O6 | **`one-version`**, since the check did not model that fix; see [H33](bugs/H33-the-check-was-loosened-for-o6.md) |
| 2 | the same, with the loosened check | held |
| not recorded | three runs of restores, with the strict check | one held; one broke **`saved-is-kept`** with `failover_may_lose_writes` set; one broke **`within-a-second`** with its clients short of cores |

## Seed 280106 at `9eb7e974`: all 22 runs held

Six runs at once had 20 cores and a network namespace. They used the seeds 280106 to 280127, and judged 856,389 states under 276 faults. No code of the product has changed since.

## Seed 290106 at `5deba89b`: 21 runs of 22 held

Seed 290110 (`--reloads --seconds 95 --overlap 3 --balancer least`) broke **`one-version`** in one of its 63,936 states, just after a restore. That was the client's fault, [C100](bugs/C100-a-guess-outlived-its-id.md).
That seed held after its fix, and again after those of H51 and H62. So did seed 290201, with four restores and failovers.

## Seed 310106 at `5deba89b`: all 22 runs held

Three runs at once shared eight cores. They used the seeds 310106 to 310127, and judged 802,181 states under 253 faults. The bugs that testers found in the same code, which this check missed, are in [840](0840-a-second-round-of-testers.md).

Single runs, while those were mended:

| seed | run | outcome |
|--:|---|---|
| 320001 | restores and failovers, after the fix of H140 | **`within-a-second`**, with a p99 of 3,561 ms before any fault, at a load of 73 and with other tests on its cores; all else held |
| 3201, 3202 | restores, with 660 reloads | held |
| 330001, 330002 | `apply-rules` and `apply-queries` over `roll-back-postgres`, with 7 restores | held, with 537 and 217 refusals for closed tables |
| 330003 | the same over 6 failovers to an asynchronous standby | held, and no table was closed |

## Seed 340106 at `e0da0c7d`: 21 runs of 22 held

Eight runs at once had 32 cores, with other tests beside their start. They used the seeds 340106 to 340127, and judged 828,572 states under 265 faults. None of them met a closed table.

Seed 340111 (restores and failovers, with reloads) broke **`within-a-second`**, with a p99 of 3,147 ms before any fault. Every patch reached its device within 624 ms. The devices that showed it late all had the imitation of IndexedDB, in one process, whose loop was 118 ms late.
That points to a starved process of clients, but is not proved, so the run counts as broken. Two runs by a tester of the restores had also broken only this promise, on an overloaded machine.

To see whether the fixes had slowed the client, we ran those flags and that seed once in each of six ways, on cores of their own:

| cores | p99 before any fault, at `5deba89b` | at `e0da0c7d` |
|--:|--:|--:|
| 8 | 39 ms | 43 ms |
| 4 | 192 ms | 140 ms |
| 2 | no verdict within our 200 s | 365 ms |

The five that ended held.

**The plants, at seed 340001: 26 of 27 were caught.** `false-save` took the ledger's mark of a restore for a rejection, and so saved nothing falsely. It now strikes only at a real rejection, and was caught at the seeds 340201 to 340203.

**A reading of the checker** found two excuses a little too wide. In a round with both an apply and a restore, it excuses the closure of any table, and not only of those that differ. And it waives the check of a withdrawn query after any overlapping restore. Both are narrowed [below](#two-excuses-narrowed-on-the-product-of-789b465e).

## Seed 350106 at `789b465e`: all 22 runs held

Four runs at once had ten cores and a network namespace, at a load of about 14 to 40. A build ran on those cores at the start, at the lowest priority. The check still had the two wide excuses, but no run of a pass has an apply and a restore in one round.
The runs judged 769,056 states under 254 faults.

| seed | states | faults | outcome |
|--:|--:|--:|---|
| 350106 | 189,720 | 6 | held |
| 350107 | 96,106 | 11 | held |
| 350108 | 60,964 | 16 | held |
| 350109 | 65,435 | 22 | held |
| 350110 | 49,045 | 15 | held |
| 350111 | 51,364 | 10 | held |
| 350112 | 65,671 | 30 | held |
| 350113 | 43,757 | 12 | held |
| 350114 | 32,796 | 24 | held |
| 350115 | 9,140 | 5 | held |
| 350116 to 350117 | 52,722 | 4 | held |
| 350118 to 350127 | 52,336 | 99 | held |

**Seed 340111 ran once more, at `789b465e`, with its flags and ten idle cores to itself. It held,** with 63,551 states and 12 faults. Its p99 before any fault was 36 ms, and `harness_loop_p99_ms` was 9.
That fits a starved process of clients as the cause at `e0da0c7d`. It does not prove that, and does not replace the run that failed.

## Two excuses narrowed, on the product of `789b465e`

- **A closed table.** Postgres's history now has each setting that an apply turns, so the check knows which of those a restore lost. A refusal is excused only if such a setting changes the table that it names, and the query names that table too.
  An earlier migration no longer excuses such a refusal either.
- **A withdrawn query.** That check is never waived now. If a restore's image is from before the withdrawal had ended, the query must be refused once the check has applied again. After any other restore it must be refused with no such help.
  The wait for a declared query is likewise given up only for an image from before the declaration had ended.

Each has a new plant, so there are 29. We ran only these two. At most four runs went at once, on ten cores, and `harness_loop_p99_ms` was at most 20.

| seed | plant | the former check | now |
|--:|---|---|---|
| 350204 | `wide-closure`: a restore also closes `star` | **not caught**, on the same record | caught: `no-needless-refusal`, 15 times |
| 350203 | `kept-query`: the withdrawal does nothing | **not caught**, in a run of its own | caught: `declared-only` |

These runs looked for false alarms. The applies are `apply-rules`, `reword-rules` and `apply-queries`, or some of them.

| seed | run | states | restores and failovers | refusals excused as closed | outcome |
|--:|---|--:|--:|--:|---|
| 350201 | applies over restores, with reloads | 34,771 | 5 | 1,485 | held |
| 350202 | a copy of the check that cuts clients off during each withdrawal; three images were from before it, and two from after | 11,571 | 5 | 54 | held |
| 350205 | applies over four kinds of restore, in chains | 36,243 | 12 | 455 | held |
| 350206 | applies over restores, `--alone` | 30,398 | 7 | 287 | **`no-needless-refusal`**, nine times |
| 350207 | applies over restores and failovers to an asynchronous standby | 33,920 | 10 | 542 | held |
| 350208 | applies over restores and migrations, four at once | 34,794 | 5 | 886 | held |
| 350209, 350210 | `shapes`, `writes` | 6,935 | | | held |
| 350211 | applies over failovers to a synchronous standby, on Postgres 17 | 14,753 | 5 | 0 | held |

**Seed 350206 is a false alarm, and an older one:** the former check gives the same nine on that record. One device was rightly told that `account` was closed, and went offline before the apply that opened it.
Still offline, and 4 s after that round had ended, it opened the same page again and showed the nine refusals that it had. The check dates a refusal by when it is shown, and not by when it was sent.
**That is not mended,** since these changes were only to make the check stricter. It could skip a refusal that a device repeats with no patch in between.

## Seeds 360004 and 360021: both broke `convergence`

A tester ran these with the check unchanged.

| seed | flags | cause |
|--:|---|---|
| 360004 | `--seconds 120 --clients 16 --rate 50 --standby async --overlap 2 --reloads --faults failover,roll-back-postgres,roll-back-some,apply-rules,rewrite-members,kill-node,drop-slot` | [G304](bugs/G304-a-standby-that-reconnected-was-awaited-twice.md). It also broke `only-needed-rows` 49 times, at the final check of the stuck devices; those were not traced apart. |
| 360021 | `--seconds 130 --clients 14 --rate 40 --overlap 3 --log-mib 16 --faults lose-client-links,lose-log-links,lose-postgres-links,lose-backend-links,pause-backend,restart-postgres,big-commit,kill-node,wipe-log,rewrite-column` | [G306](bugs/G306-a-silent-connection-held-up-a-start.md) |

## Single scenes, by those who made and tested fixes of the client

The scene `tabs` held at seed 270921, with the fixes of H213 and T34, and at seeds 50071 and 50072, with those of H400 to H402 (36 and 26 faults).

## Seed 370106 at `2b8defc2`: all 22 runs held

This is after the fix of H502. Seven runs at once had 24 cores and a network namespace. The pass was run once, took under seven minutes, and judged 871,980 states under 284 faults.

| seed | states | faults | outcome |
|--:|--:|--:|---|
| 370106 | 229,617 | 7 | held |
| 370107 | 106,594 | 11 | held |
| 370108 | 57,315 | 20 | held |
| 370109 | 68,937 | 24 | held |
| 370110 | 60,866 | 27 | held |
| 370111 | 55,001 | 8 | held |
| 370112 | 78,251 | 39 | held |
| 370113 | 52,150 | 16 | held |
| 370114 | 43,645 | 24 | held |
| 370115 | 8,677 | 5 | held |
| 370116 to 370117 | 61,131 | 4 | held |
| 370118 to 370127 | 49,796 | 99 | held |

**The plants, at the same seed and commit: all 29 were caught,** each by a verdict that is meant to catch it. They used the seeds 370106 to 370134, eleven at once.

`lost-save`, at seed 370119, broke `no-wrong-patch` as well as `saved-is-kept`. To see why, we ran it once more and kept the record. It was caught again, with the same two verdicts.
There `no-wrong-patch` was broken 35 times, and the record has only one of the errors that count for it: `ledger_behind`. That is the right answer once the plant has lost a saved write, and the check does not excuse it after a failover that was meant to be synchronous.

## Seeds 962001 to 962111

Single runs with the seal, named standbys and pending values are in [962](0962-checking-restores-and-standbys-from-outside.md). One found a bug.

## Seed 510108 at `b02848d4`

29 runs held. One hung in the check's own setup, and held once that was mended. See [963](0963-judging-refusals-that-pass.md).

## Seed 1070 at `fd721fcd`

Single runs after [writes began to share transactions](1072-writes-that-share-a-transaction.md), on a very busy machine: the bank with reloads and three restores, and the scenes `writes`, `dumps` and `tabs`. All held.
The check's own deferred trigger keeps row writes apart, so these runs say nothing of shared transactions.

## Seeds 1 to 3 of the scene `shared`

Its first runs, of 60 s each, on a very busy machine. All held. See [1075](1075-trying-shared-transactions.md).

## Seed 610108, just after `37f28c23`

30 of 31 runs held. Other tests ran on up to six of the 32 cores. The run with an asynchronous standby (seed 610118) broke `no-wrong-patch`: nine times a client was closed with `write_gap`, which says that the client has a bug.
No write was lost or doubled, and no answer was wrong.

A failover had lost writes that were committed but not yet delivered. A node looks for such sockets twice a second, and has them send again. Now that [a failover keeps the sockets](1085-trying-the-repair.md), a client's next write could meet the gap first.
That write now closes the socket in the same way, with the true cause. With that mend, the one run held. The other 30 were not repeated.

## Seed 720931, after that mend

One run, with four failovers to an asynchronous standby, on a busy machine. It held.

## Seed 115001, the scene `shared`, with plain mutators

Two runs. The first broke no promise, but failed its new test of coverage: of 24 callers' 5,107 mutators, only 32 shared a commit with another user's, since so few callers seldom queue.
With 96 callers and the same seed, 275 did, and all held through six faults. The machine's load was 99.

## Seed 830108, at `50401006`

On a machine that did nothing else, all 31 runs held, with 900,008 states and 342 faults.
We had added the scene `edits` as a 32nd run. It could not start, since it takes fixed ports, and we took it out again. Run alone on the same build, it held, and so did `presence`.

## Seeds 940108 to 940110, at `ee0da3d7`

Three short runs, by testers who had written none of that code. All held. We do not have their flags or figures.

## The first runs of the new scenes

[1250](1250-checking-the-new-designs-from-outside.md) describes these. They ran one at a time, on shared cores, at a load of 45 to 210. The first column of seeds is at `ee0da3d7` or a little later, and the second is at `319ca0aa`, with the flags of the pass.

| run | seed | states; faults | outcome | seed | states; faults | outcome |
|---|--:|--:|---|--:|--:|---|
| `sessions` | 951001 | 8,746; 3 | held | 951205 | 23,687; 7 | held |
| `edits` | 951002 | 12,976; 2 | held | 951207 | 15,774; 2 | held |
| `bulk` | 951003 | 9,165; 4 | held | 951203 | 10,037; 9 | held |
| … with only its first fault | 951106 | 6,141; 2 | held | | | |
| `cold` | 951004 | 1,629; 8 | could not run, and then held | 951206 | 1,645; 10 | held |
| `search` | 951005 | 4,825; 7 | held | 951208 | 4,907; 9 | held |
| `presence` | 951006 | 42,337; 6 | held | 951204 | 28,737; 6 | held |
| faults during repairs | 951007 | 19,058; 6 | held | 951202 | 14,540; 5 | held |
| `guards` | 951008 | 4,251; 10 | could not run, and then held | 951209 | 4,586; 11 | held |
| three equal processes | | | | 951301 | 22,349; 8 | held |
| faults in order, with the stricter rule for epochs | | | | 951201 | 100,538; 11 | held |

Both that could not run were the scene's own mistakes. `cold` gave `--copy-mib` less than its least, and `guards` called `catchUp` on a signed-out client.

**The 18 new plants: 15 were caught at once** (seeds 951101 to 951115). `kept-abort` (951104), `trusted-stream` (951106, twice) and `stale-edit` (951108) were **not caught**. Each was, at the same seed, after the mends in 1250.
The run with `ghosts` also broke `moves-in-time`, which that plant does not touch, at a load of over 100.

**The 44 older plants were all caught,** at `319ca0aa`, with seeds from 951401 to 951446.

## Seed 951501, at `505e004e`

One run of ten pauses and large commits, after a backlog became one tick. It held, with 48,095 states, at a load of 82.

## Seed 951601 at `4713ffbc`: eight of the nine new runs held

These have the seeds 951632 to 951640 in the pass. They ran one at a time, at a load of about 90. The run of repairs had time for only three of its four faults.

`presence` (951635) broke **`moves-in-time`**, with a p99 of 119 ms, while the clients' own loop was 50 ms late. On twelve quiet cores, the same build and seed took 54 ms, with that loop 7 ms late. That points to the machine, and does not replace the run that failed.

The runs of `make soak` and `make mutants` are in [1251](1251-the-soak-on-the-flat-engine.md).

## Seed 960108 at `83b3be5f`: 39 of 40 runs held

The machine ran nothing else. Seed 960115, with reloads and one node, broke **`within-a-second`**: its p99 was 1,858 ms before any fault, while the clients' own loop was 161 ms late.
Patches flowed throughout. The longest gaps were of two devices that took 1.7 s after a reload to begin connecting. Every start that took over 300 ms had the imitation of IndexedDB, as at seed 340111.
That points to a starved process of clients, and the run still counts as broken.

## Seed 980108 at `2b0d9d47`: all 40 runs held

This came after the mends of [1293](1293-an-entry-that-nobody-kept-current.md), on a machine that ran nothing else. It had `CHECK_JOBS=7`, one run fewer at a time than the default.

## Seed 1470100, from `e828c9a7` on: 30 of 40 runs held

These ran on five shared cores, and found four bugs. [1470](1470-faults-that-the-check-lacked.md) has each run that failed, and the first runs of five new faults.

## Seed 1570109 at `7a8129c4`: the 8 runs that were made held

They ran two at a time on eight busy cores, with `CHECK_ONLY`: both mixes of failovers, the mix of migrations, `writes` without a chosen fault, and `shapes` and `columns` with and without the triggers. The others were not made.

## Seed 1700100 at `cf1a1f76`: 48 of 50 runs held

Seed 1700108 broke **`real-ids`**, which is the open bug [SK6](bugs/SK6-a-write-to-a-backups-latest-row.md). `presence` (1700134) broke **`moves-in-time`** with a p99 of 280 ms, beside the soak, while the clients' own loop was 97 ms late. It was not run again with room.

A first pass of that seed, at a load of about 200, was stopped after 17 runs. Ten of those broke **`within-a-second`**, nine of them also **`convergence`**, and 1700108 also `real-ids`. With room, only the last showed again.

## Seed 1700108 again, before and after the fix of SK6

`real-ids` held in both runs, and both broke **`convergence`** after `roll-back-everything`, on four cores of a busy machine. Only devices whose tokens last 3 to 6 s were late, as in the first pass above.
They reported `token_expired` for up to 57 s, and then recovered. That was not traced. In the second run another program also took a node's port, which broke `no-crash`.

Seed 1740001 was aimed at SK6, with `--seconds 100 --calm 3 --clients 16 --rate 20 --overlap 2 --tailers apart --faults roll-back-postgres-unseen,kill-all-tailers`. It broke **`real-ids`** before the fix, with three writes, and held after it.
After the fixes of RG1 and RG2, seed 1740002 held with 12 faults, drawn from crashes of Postgres, rollbacks, and kills of the tailers or of everything.

## Seed 1900100 at `594b2f1b`: 46 of 50 runs held

Seeds 1900101 to 1900104 broke **`within-a-second`** before any fault, with a p99 of 1.6 to 2.3 s. They were the first to start, beside two testers' loads. No run broke another promise.
The same four held when they ran again on a quiet machine. They still count as broken above.

## Seed 243000, in part: 16 of 19 runs held

The nine scenes that restore dumps held. So did `writes`, `shared`, `tabs`, `pending`, `copies`, and the failovers without the backend and from a hung primary.

Seeds 243009 to 243011 broke **`convergence`** and **`within-a-second`** before any fault. They shared the four cores with a run of mutants, and the clients' own loop had a p99 of 1.3 to 2.1 s. No answer was wrong.
The same three held with one or two runs at a time. They still count as broken. The other runs were not made.

## Seeds 26 and 27 at `37342658`, in part: 3 runs held, after 2 could not start

The check's own reader of frames took an early ledger for a patch, and did not know bundles. Once it did, 30 s of the bank held, with 603,161 answers, and so did the scenes `shapes` and `pending`.
We did not count whether a socket reused a bundle. The other runs were not made.

## Seed 2662 at `73e4d43b`: 45 of 51 runs held

Three runs each had one device whose rows, as the tap reads them from the frames, lacked the start of a large load. The client's own digest and answers were right.
The tap had read a patch that the client had not when the socket ended, and so had dropped the rows that the next hello described. It now keeps those. The three then held, and in one the tap needed 101 such rows.

One of them had also missed the second at p99, with 1.8 s, while the check's own loop lagged by 291 ms. Three more could not run, because we had started other runs on their Postgres's port. The one with equal nodes held afterwards.

## Seeds 7 and 8 with `--http`: 5 of 9 runs held

The other four broke `convergence` or `within-a-second` on busy cores, and so did a run with sockets. [The trial of HTTP](2890-a-trial-of-http.md#why-the-black-box-check-failed-with---http) has each run, and the cause.

## Seed 2870 at `357a1a6b`: 48 of 57 runs held

No answer was wrong, and no write was lost. Seeds 2871 to 2878 broke **`convergence`** and **`within-a-second`**. They shared the machine with a whole run of CI, at a load of 137, and the clients' own loop had a p99 of 0.3 to 3.8 s.
At a load of 25 to 60, seven of them held. Seed 2874 broke `within-a-second` again, with a p99 of 1075 ms before any fault, while eight runs started at once. All eight still count as broken.

The scene `presence`, seed 2906, broke **`moves-in-time`** with a p99 of 121 ms against 100, and again with 125 ms. The loads were 57 and 34. Neither miss was traced, or tried on an idle machine.
[2870](2870-an-outside-check-of-repairs-shared-writes-and-spares.md) has the trials beside this pass.

## Seed 302100 at `fbcc9556`: 49 of 61 runs held

No answer was wrong, and no write was lost. The machine was never idle.

Of the 41 scenes, 39 held. `presence` (302138) broke **`moves-in-time`** with a p99 of 106 ms, at a load of 96. `search` could not start, since its SQL had moved to another page. It held once that was mended.

Of the other 20 runs, ten held, and 302151 was stopped before its end. Seeds 302101, 302105 to 302108, 302110 and 302112 broke **`convergence`**. Seeds 302105 to 302107, 302109 and 302111 broke **`within-a-second`**.
The load reached 220, partly because we ran seven at once. In 302105 to 302107 and 302110 to 302112, the clients' own loop had a p99 of 0.3 to 2.5 s. The last three of those also ran in a second process a little later, and held. They still count as broken.

**302101 and 302108 are not explained,** since that loop's p99 was only 65 and 47 ms. In 302101, ten devices were still late 60 s after `roll-back-postgres`. Those that we looked at had tokens of a few seconds or reloaded often, and no node had a line. That resembles seed 1700108. Both are owed a run on an idle machine.

Five planted bugs were tried, and caught: `withdrawn`, `copied-swap`, `no-upload`, `no-condition` and `any-crew`. [3020](3020-an-outside-check-of-releases-files-and-phones.md) has the checks beside this pass.
