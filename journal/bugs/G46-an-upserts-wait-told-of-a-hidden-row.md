# G46. The time of an upsert's rejection told a stranger whether a hidden row has its key

**How it showed.** The rule for inserts read a column that the upsert left to its default. A stranger's upsert was `forbidden` after 6 ms if a hidden row had the key, and after 140 ms if not.

**Found by.** A tester of the fixes of G41 to G45. The fix of G45 caused it.

**Cause.** Without the row, the upsert was unchecked, so it ran twice and then waited for the log. With the row, its check refused it at once.

**Fix.** Whether an upsert would be unchecked without its row follows from the write and the rules alone. Such an upsert, if it is `forbidden`, now runs again and waits for the log in both cases.
The two ways still run different SQL, so the work in Postgres is not the same; in the tester's case both answers take about 200 ms.

**Test.** `TestAStrangersUpsertRunsAndWaitsAlikeWhetherOrNotItsRowExists`, which fails without the fix.

**Cost.** Such an upsert of a stored row, if it is `forbidden`, takes a second run and up to a quarter of a second on a quiet database.
