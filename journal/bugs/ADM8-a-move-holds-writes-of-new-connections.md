# ADM8. A move that lost no row held the writes of apps that opened during it

**Found by.** An independent tester of restores.

**How it showed.** In a planned move under load, 2,471 of 3,600 writes were held.

**Cause.** Heartbeats move the version on. A device that connected after the dump had a version that the dump's fence lacked, though no row had changed.

**Fix.** While only heartbeats come, the line's name also has the last change, and a database that has that change passes ([3300](../3300-writes-wait-after-lost-commits.md)).

**Tests.** `TestAMoveThatLosesNoRowHoldsNoWriteOfAnAppThatOpenedDuringIt`.

**Cost.** A socket is told one more name when a quiet time ends.
