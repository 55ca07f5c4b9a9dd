# W70. A write under a nested rule timed out, and was given up

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A rule asked for a team of the row's organization in which the user has a seat. With 5,000 teams, 100,000 seats and no index for that join, a write took 42 ms before the fix of
[W17](W17-a-write-outlived-its-right.md). After it, the write timed out three times and was given up.

**Cause.** Postgres makes neither a join nor a hash table of a subquery that locks. It ran the inner one for each team.

**Fix.** A subquery that has others inside first finds and locks its own row, with inner ones that lock nothing. Only for that row are they run again with their locks (`lockingSubquery`).

**Test.** `TestANestedRuleThatLocksIsStillPlannedAsAJoin`.

**Cost.** An inner subquery runs once more for each level above it.
