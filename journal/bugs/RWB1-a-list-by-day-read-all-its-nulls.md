# RWB1. A list by day read all the rows that have none

**Found by.** An independent tester of load, in the change that gave all time zones one index ([3380](../3380-one-index-for-all-time-zones.md)). No release had it.

**How it showed.** Nine in ten of 600,000 tasks had no due date. In five of six zones, each opening or refill of the first 50 by day read all of those. A list by month read three months.

**Cause.** A scan of the shared index stopped only at a later value of the day in UTC, and all NULLs tie. Only one zone could have an exact index.

**Fix.** The scan also stops among the rows of the last value, once the rest of the order has passed the page. A cursor among the NULLs seeks. Eight zones of a table may have an exact index, after all other indexes.

**Tests.** `TestAListByDayReadsFewOfTheRowsThatHaveNone`, `TestRandomListsByDayHaveTheRowsOfASort`.

**Cost.** Those indexes slow the table's writes.
