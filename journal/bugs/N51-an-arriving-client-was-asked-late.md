# N51. A client that was still arriving was asked late to move

**Found by.** CI, in `TestAnOverloadedNodeAsksAllItsClientsToMoveWithinTwoSeconds`. We first took it for a race in the test.

**How it showed.** One of 20 clients had not been asked after 2 s.

**Cause.** A node that hands over passes over a client that has yet to join. The next reminder can be 5 s away, which is all the time that promise 34 gives.

**Fix** (internal/session/gateway/session.go). During a hand-over or a drain, a client is asked as it joins.

**Tests.** `TestAClientThatWasStillArrivingIsAskedToMoveAsItJoins`, whose client waited 1.25 s before. The three tests that had been changed are as they were.

**Cost.** None.
