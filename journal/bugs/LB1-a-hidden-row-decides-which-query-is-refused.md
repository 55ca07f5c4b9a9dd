# LB1. A hidden row decides which query is over its user's budget

**Open.**

**Found by.** `TestHiddenRowsChangeNothing` on the new seed 3110001, as a control of `make mutants`.

**How it showed.** A client opens two queries at once, and only one fits `budget.user_mib`. With another value in a hidden row, the other query is refused. Promise 70 says that hidden rows change no refusal but `overloaded`.

**Cause.** A query counts against the budget once it is ready (`audit.count` in internal/engine/hub/budget.go), so the later one is refused. A hidden row that mentions the user takes a query off its common view, which makes it later. The order of the two answers tells the same.

**What was considered.** The refusal would have to go by the order of opening. No query could then be answered until all that its user opened earlier are ready, since any of those may turn out to need the room. One slow query would hold up all others, on each of the user's devices. We did not build that.

**Test.** `TestAHiddenRowDoesNotDecideWhichQueryIsOverTheUsersBudget`, which is expected to fail.
