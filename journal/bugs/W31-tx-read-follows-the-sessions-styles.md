# W31. `tx.read` printed ranges and intervals in the session's styles

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** In a database that is not in UTC, a mutator on the backend read another text for a `tstzrange` than its guess on the client did. `DateStyle` and `IntervalStyle` did the same.

**Cause.** Such types travel as Postgres prints them, and the backend's session had the app's settings.

**Fix.** A read that uses such a column sets the nodes' styles, and then puts the app's back, so that its defaults and its own SQL are as before.

**Test.** "tx.read prints values as clients get them" in `atomicity.test.ts`.

**Cost.** Two more round trips for such a read.
