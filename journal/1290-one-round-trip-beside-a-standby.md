# 1290. One round trip beside a standby

**The problem.** On the target, a synchronous standby made the median wait 30 to 90 ms longer ([1190](1190-the-target-on-the-flat-engine.md)).
Before it passed a batch on, the tailer committed a barrier, asked whether Postgres still had a synchronous standby, and checked the event triggers. Each waited for the one before.

**The design.** Both questions must be answered after the barrier's commit has returned, but they need not be sent after it. All three now go in one pipeline, in which the barrier has its own `BEGIN` and `COMMIT`.
A commit that the second question's snapshot does not yet show gets another check, as before.

| Postgres 20 ms away, 200 commits a second; two runs each on a busy machine | median, ms | p99 |
|---|--:|--:|
| three round trips | 74; 74 | 106; 104 |
| one | 27; 27 | 45; 53 |

Those times run from the commit until the tailer has it.

**Not chosen.** The barrier's own statement could have carried both questions. It runs before the commit waits, so it would miss a cluster manager that ends the wait by giving up on the standby.
