# E13. Rows that were never committed had a query refused for good

**Found by.** The review of b9051ec.

**How it showed.** A transaction inserted 200,000 notes under one team, and moved them away before its commit. That team's query of 100 rows was refused as `over_budget`.

**Cause.** A large transaction takes several ticks, and a view that outgrew its budget at any of them ended.

**Fix.** A view that outgrows its budget inside a transaction discards its rows, waits for the commit, and is hydrated again. Only a whole tick can end it.

**Tests.** `TestRowsThatMatchOnlyMidCommitRefuseNoQuery`, and `TestOnlyCommittedRowsCountAgainstAQuerysBudget`, which also has new queries and personal parts.

**Cost.** The view's clients get no patch until then. If the rest of the transaction takes longer than `wait_s`, the query may be refused as `overloaded`, which clients try again.
