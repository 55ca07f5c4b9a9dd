# OPS12. After a restart of Postgres, everybody waited for other users' zones

**Found by.** An independent tester of operations.

**How it showed.** With 541 zones in use, a user without any saw the next commit after 10 s.

**Cause.** The node read every zone again before it applied a commit of the new run.

**Fix.** The node forgets its zones, and compiles the queries that name one again. Only their clients wait, and only for their own zones. A query keeps its views if the rules are the same, and otherwise gets new ones in one patch, so the engine no longer restarts for that. The user now waits 521 ms, against 519 without zones.

**Tests.** `TestOnlyTheQueriesOfAZoneWaitForIt`, `TestNoAnswerFromBeforeARestartOfTheSourceIsKept`, `TestNoCommitAfterARestartOfPostgresIsShownByItsFormerTimeZones`.

**Cost.** None. Clients in the rarest of hundreds of zones still wait for the others' to be read, at about 15 ms each. We looked for one digest of all rules, and Postgres offers none without the right to read its files.
