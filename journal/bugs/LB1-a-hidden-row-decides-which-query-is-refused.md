# LB1. A hidden row decides which query is over its user's budget

Replaced by [2201](../2201-queries-take-turns-at-the-budget.md).

**Found by.** `TestHiddenRowsChangeNothing` on the new seed 3110001, as a control of `make mutants`.

**How it showed.** A client opens two queries at once, and only one fits `budget.user_mib`. With another value in a hidden row, the other query is refused. Promise 70 says that hidden rows change no refusal but `overloaded`.

**Cause.** A query counted against the budget once it was ready (`audit.count` in internal/engine/hub/budget.go), so the later one was refused. A hidden row that mentions the user takes a query off its common view, which makes it later. The order of the two answers tells the same.

**Fix.** Of new queries that were ready together, the largest was refused already. That outcome now holds in any order (share.go).

- A ready query is answered ahead of others only if it would fit with each of them as large as itself. A larger one is refused before it, so their sizes cannot matter.
- It is refused ahead of others only if it would not fit even with all of them refused. Our first attempt lacked this, and the seed still failed: a query that is not ready has a weight, which its refusal frees.

**Cost.** A query that takes more than an equal share of what its user has left waits for the client's other new queries. With the default budget unused, that is 64 MiB beside one other query, and 2.5 MiB beside fifty. Updates and smaller queries go on. The wait has the usual deadline, after which the query is `overloaded`.

**What was considered.** Going by the order of opening. No query could then be answered until all that its user opened earlier are ready, since any of those may need the room. One slow query would hold up all others, on each of the user's devices.

**What is open.** An answer is not taken back for a query that the node learns of afterwards, or for another client's. So time still decides between two queries that are opened a moment apart, or on two clients. By reading, it also does within a batch that is too long to be compiled in one step. Only the order of opening would mend those, and even that leaves a query which races with a close or a commit that makes room.

**Tests.** `TestAHiddenRowDoesNotDecideWhichQueryIsOverTheUsersBudget` and `TestTheLargestNewQueryIsRefusedWhicheverIsReadyFirst`. The other tests of share_test.go bound the cost. `TestHowSoonAQueryIsReadyDoesNotDecideWhetherALaterOneIsRefused` is expected to fail.
