# LIM1. Four time zones took the index of another declared query

**Found by.** An independent tester of limits.

**How it showed.** One user asked for a day in four zones. The node built four indexes, and dropped a declared one for room. That query's lists then took 130 ms in place of 2.

**Cause.** Each zone had its own index. Learned indexes came before all declared ones, by a worth that was set once.

**Fix.** All zones share one index ([3380](../3380-one-index-for-all-time-zones.md)). A declared index that has been used or missed comes first. A learned one's worth grows with further waste, and halves for each hour without use.

**Tests.** `TestUsersInEveryZoneShareTheirRoutesAndIndexes`, `TestADeclaredIndexInUseComesBeforeAnyThatWasLearned`.

**Cost.** A query in a zone reads up to twice the rows that an index of its own would give it.
