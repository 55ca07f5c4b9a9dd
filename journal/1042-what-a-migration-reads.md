# 1042. What a migration reads, and why a new rule still takes seconds

**The problem.** At each migration, a node parsed every rule twice and every declared query once, and compared the rules' texts, all under the engine's lock. Every client waited for that, whichever table had changed.

**What we changed.** A compiler now parses a table's rules when a query first names the table, and a declaration when a client first asks for its table. The JSON is split once, and kept until the configuration changes.
A query whose tables, and whose rules' tables, are the very ones of the new schema is known to be untouched without parsing it again. Rules and declarations that do not fit are reported by the goroutine that foresees indexes.

| 5,000 tables, each with a rule and a declared query (`BenchmarkMigrationOfOneOf5000Tables`, on a busy, shared machine) | ms | allocations |
|---|--:|--:|
| with the parsing that each migration did | 365 | 1,591,489 |
| now | 1.2 | 471 |

What is left is one map of the tables' names. Three readers still parse all the rules once for each schema, but outside the lock: the foresight of indexes, the writes, and the check of claims, which holds up arriving clients meanwhile.

## A new read rule: not reached

The bound is that its clients wait under a second. `TestAChangeOfRulesPausesNoClientForASecond` has 100,000 private views of the table on one simulated core, and still takes **2.9 s**. K5 stays open.

No patch may follow the old rule once the new one is committed, so a client waits for all its new views, and the last client for everybody's. These are estimates from the scheduler's prices:

| | seconds | |
|---|--:|---|
| today | 2.9 | about half is the price of compiling, which we left as it was: an open must cost the same whether or not it finds a prepared form |
| compiling for nothing | ~1.4 | every view is still read again, and real views are several times larger than the test's |
| judging each view's rows again in place | ~0.9 | only for a rule that narrows. One that widens must look for rows that the view never held. |
| one shared scan for a row on which the two rules differ | the table's size | only for tests of the row alone, and of no use once there is such a row |
| announcing the rule before it takes effect | ~0.1 and up | nodes open the next views while they serve the present ones |

So only the last holds for any rule and any number of clients. It needs `levada apply` to commit in two steps, the log to carry the next rules, and room for every affected view twice. We did not build it, and built none of the partial ones, which would each be a special case.

The test's queries used `rank != me` to be private. Common views now share those ([1041](1041-views-named-by-their-answer.md)), which would have made the test easier, so it asks for `rank < me or rank > me`.

## Subscriptions, and names in the hello

A subscription takes 160 bytes, from 192: it no longer keeps a compiled tree or the weight of its request. That is 0.7 KB of a Tallyboard client. A flat record of 64 bytes needs views that are named by numbers, and would save 2 KB more.

Names in the place of query texts were not built. With queries prepared, decoding all client messages was 1.5% of a Tallyboard node's processor time, and compiling and subscribing 3.7% (one profile of 3,000 clients, on a busy, shared machine).
