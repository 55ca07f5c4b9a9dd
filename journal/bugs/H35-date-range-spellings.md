# H35. A date range that Postgres had printed was refused

**How it showed.** The next page was refused if the key had a `daterange` with a year of five digits, a date BC, or some brackets beside `infinity`. So was `=`.

**Found by.** A tester of the fix of H46, which put the check in force.

**Cause.** The pattern for what Postgres prints lacked those forms.

**Fix.** It has them now. Postgres keeps either bracket beside an infinite date, so `daterange` has a function of its own.

**Test.** `TestEveryDateRangeThatPostgresPrintsCanBeComparedWith`.

**Cost.** None.
