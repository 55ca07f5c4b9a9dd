# 2763. What a lone write costs Postgres

**The problem.** At the target, Levada's 1,000 row writes a second took 3.6 of Postgres's 8 cores, or 3.5 ms each. The app's own writes do more in 1.1 ms. Postgres was 92% busy, and the fence's commit queued behind 467 active backends.
Yet `lab/ceilings writes` says 0.1 to 0.2 ms. It has 500 users who write without a break, so their writes share transactions. At the target a node has 65 writes a second, each from another client.

We drove Tallyboard's mix at that rate through four writers, with half of the writes being a client's first. It cost 2.5 ms a write here. `pg_stat_statements`, with nested statements and planning, showed these, each in µs for one write:

| cause | before | after |
|---|--:|--:|
| **The question to the fence sorted all of a line's rows.** The table has a few live ones, so the planner chose a bitmap. It met 3,600 dead ones here, and a busy line leaves up to 30,000. | 309 | 27 |
| `levada.forgotten` was planned at each call, as any function in SQL with a subquery is. | 120 | 27 |
| `levada.relied` got a new plan at each call. | 111 | 18 |
| `levada.evict` started a large statement to find nothing. | 69 | 21 |

The rest has a flat profile: starting executors 16%, checking cached plans 11%, the commit 13%. A backend that runs four writes a second has cold caches, in the processor and in Postgres. Only sharing cures that, and three things prevented it:

- **A client's first write could not share,** since it makes the ledger's row. `levada.advance_all` now hands such members to `levada.advance`.
- **A table with `DEFAULT now()` could not,** even if the insert gave that column. The test now leaves out the defaults that are not used.
- **Nobody waited for company.** A group began as soon as one of four places was free, so a slower commit only meant more connections.

**Groups now begin four times as far apart as a transaction takes,** and at most 50 ms. A full group goes at once, and so does a client that was alone in the last one. On a quiet node the last group is long past.

| Tallyboard's mix, 65 writes a second for each writer | µs a write | round trips a write | connections | mean wait, ms |
|---|--:|--:|--:|--:|
| Postgres has spare cores: before, twice | 2,596; 2,411 | 1.04 | 69 | 11; 10 |
| … after | 1,586; 1,657 | 0.76 | 36; 41 | 15; 17 |
| 40 other backends saturate its two cores: before, with the fence mended | 3,004 | 1.06 | 49 | 182 |
| … after | 1,534 | 0.45 | 52 | 64 |
| after, with 200 writes a second for one writer | 918 | 0.24 | 6 | 39 |

The machine was busy throughout. The first two lines alternated. The others are single runs, as are these of `lab/ceilings writes`:

| | before | after |
|---|--:|--:|
| 500 users, one cell: share of pgbench | 0.50 | 0.50 |
| 500 users, a rule with a subquery | 0.20 | 0.41 |
| **12 users who each wait for their last write:** writes a second; median in ms | 996; 12 | **651; 17** |

The last line is the price. Those users' Postgres was idle, and gathering only delayed them. A node cannot tell whether its milliseconds are Postgres's queue or its own work.

## What failed

**A longer deadline on a new connection.** Under saturation, groups overran their 50 ms while waiting for a core, and their members then opened connections. Allowing 250 ms for a connection's first 16 transactions changed nothing that we could measure, since warm ones overran too.
A deadline that follows the usual time would help, but one slow user could then raise it for everybody.

## What is left

A write in a large group still takes four statements and about 0.7 ms, where its bare change takes 0.1 to 0.2. A rejection takes about 3 ms, most of it in questions to the catalog. An insert that leaves a `now()` to Postgres still has a transaction of its own.
