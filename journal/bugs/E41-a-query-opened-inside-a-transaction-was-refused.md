# E41. A query that was opened inside a long transaction was refused by an idle node

**Found by.** A run of the project's own tests.

**How it showed.** `TestRandomCases` failed at seed 1021067: a query was refused as `overloaded`, although the node had had nothing to do for a part of `wait_s`.

**Cause.** It came with the fix for [E7](E7-query-beside-a-late-view-waited-for-ever.md), which refuses a ready query that patches have left out for `wait_s`. A query that is hydrated between two ticks of one transaction is left out too, until that transaction has arrived in full.

**Fix.** Such a query is not counted as left out.

**Test.** The shrunk case `a-query-opens-inside-a-long-transaction`.

**Cost.** None.
