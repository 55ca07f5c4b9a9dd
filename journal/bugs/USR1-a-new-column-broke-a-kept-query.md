# USR1. A new column broke an older app's kept query

**Found by.** An independent tester who built an app from the manual.

**How it showed.** An app computed `balance`, and the next release made that a column. `levada apply` said that older apps may open the former query, and nodes refused it.

**Cause.** The parser refused a computed column that was named like a stored one, and `apply` never compiled what it kept.

**Fix.** A computed column takes the stored one's place, as a relation does, unless that is in the key. If the stored one got the name by a rename, its former name still reaches it. A declaration in force may not do this, since a row that is saved whole would write the computed value. `apply` now compiles each kept query, with the tables' former names, and says which cannot run.

**Tests.** `TestAKeptQueryIsServedThoughAColumnHasTakenItsComputedName`, `TestApplySaysWhichKeptQueriesCannotRun`, packages/client/test/newer-app.test.ts.

**Cost.** None. The clients of `f8299e67` still refuse such a query themselves.
