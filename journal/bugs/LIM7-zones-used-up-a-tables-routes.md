# LIM7. A hundred time zones left a table's other lists without routes

**Found by.** An independent tester of limits.

**How it showed.** After 100 users had opened a day's events, each in a zone of their own, 16,000 plain lists looked at every commit. That took 1.7 of 2 cores.

**Cause.** Each zone made a computed column, and so a route template, of which a table had 96. A plan that had once been declined stayed so while it had any view.

**Fix.** Routes go by the same column in UTC ([3380](../3380-one-index-for-all-time-zones.md)). For the siblings, such as one user's many filters, each doubling of a plan's users gives it room for eight more templates, and each new view asks again. The same run now takes 0.17 cores.

**Tests.** `TestUsersInEveryZoneShareTheirRoutesAndIndexes`, `TestOneUsersRareQueriesLeaveAPopularOneItsRoutes`, `TestRandomListsByDayHaveTheRowsOfASort`, `TestRandomZones`.

**Cost.** A view of one day hears of two days' changes. The few views that were opened before their plan had room stay polled.
