# NAT11. Each call judged a list's doubt anew (partly open)

**Found by.** An independent tester of the native clients.

**How it showed.** With 100,000 rows, a list by a total and one pending write, every call took 0.8 s.

**Cause.** Whether the pending writes leave an answer in doubt was worked out at each step, by listing the query again.

**Fix.** The verdict stands while no row, guess or complete query has changed. A write or a patch still pays for it.

**Tests.** `TestAListsDoubtIsNotWorkedOutAgainWhileNothingChanges`. `known_costs_test.go` is expected to fail.

**Cost.** None.
