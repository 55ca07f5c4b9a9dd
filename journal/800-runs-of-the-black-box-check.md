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
