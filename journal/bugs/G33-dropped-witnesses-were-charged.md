# G33. Witnesses that a query had dropped were charged as its user's memory

**How it showed.** One query with a nested `exists`, whose view takes 167 KiB, was always refused as `overloaded` on an idle node. It tried 300,000 issues, each with an author of 4 KB.

**Found by.** A tester of the fix of [G30](G30-what-a-query-held-while-it-was-read.md), which caused it.

**Cause.** A run counted each witness that it copied, and took those back only when a whole row of a list had been judged and was not kept. The search below one project copied an author for each issue, and dropped it when the next test failed.

**Fix.** Every row that leaves the stack of evidence now does so by `dropEvidence`, which takes back what was counted for it. That holds at any depth, and in repairs too. The query is answered in 2.3 to 2.5 s,
and is charged at most 80 MiB meanwhile, mostly for the witnesses that it remembers ([G36](G36-remembered-witnesses-were-not-charged.md)).

We did not count witnesses where a list keeps them instead. One witness may serve thousands of entries, and would have been charged for each.

**Test.** `TestWitnessesThatWereDroppedAreNotCharged`.

**Cost.** A few additions for each subquery that is judged, which we did not measure.
