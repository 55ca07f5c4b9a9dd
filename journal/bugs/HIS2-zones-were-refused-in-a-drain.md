# HIS2. A rolling restart emptied queries by day

**Found by.** An independent tester of histories.

**How it showed.** 120 users in zones of their own were handed to another node. 81 complete answers lost their rows, as `overloaded`.

**Cause.** Zones were read one at a time, each with a login, and a query waited only a second. It could not wait longer, since it held its group's task meanwhile.

**Fix.** Waiting for a zone is a state of the subscription, with the usual deadline. One session reads all the zones that are wanted, the most wanted first. A group that waits gives up its turn among arrivals. No answer is now taken away in that run.

**Tests.** `TestOnlyTheQueriesOfAZoneWaitForIt`, `TestManyZonesAreReadInOneSessionAndTheMostWantedFirst`, `TestASourceThatIsDownIsAskedOnceASecondUntilItIsBack`. The last replaces a test of the wait of one second.

**Cost.** If Postgres is silent, and does not refuse, a first patch with a new zone waits for the connection's timeout and not for a second.
