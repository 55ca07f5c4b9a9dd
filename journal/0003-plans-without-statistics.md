# Plans race instead of using statistics

Replaced by [583](0583-plans-by-cost-and-our-own-indexes.md).

**Problem.** "Issues that I watch" must start from my watcher rows; "issues of this project with this label" should start
from the project. Which side is selective depends on the data, and on the constants: one tenant can be a thousand times
another. The copy has no statistics, and Postgres's describe the average value.

**Options.** Copy `pg_stats` through the log and estimate; ask the app for hints, as Zero does; or try.

**Choice.** Try. A plan lists each way to find its top-level rows that no other beats on every count. Each in turn may read
1,024 rows, then four times as many, until one finishes. Each worker remembers what each way has cost for that shape of
query and starts with the cheapest, and every 256th opening gives a loser another chance. All ways give the same rows, so
a bad choice costs only time, and nodes need not agree.

A way with no equality term has to see every change of its table, which no count of reads at opening shows. It is charged
16,384 reads for that.

**Wrong guess.** I meant to build partial indexes whole, since a wider index is always correct. The second workload has
`(tenant, created_at) WHERE incident`: built whole, ten incidents cost a walk through the giant tenant, for each client.
Indexes now keep their predicates (0df5b21), and whether a query implies one is part of its shape.
