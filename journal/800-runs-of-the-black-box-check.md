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
- **The three that every run broke are the check's own.** All three go by the rows that `wire.mjs` works out from the patches. It did not know [the brief content](../docs/protocol.md#resuming), which came with `5ff01a6`, and whose places go by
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
