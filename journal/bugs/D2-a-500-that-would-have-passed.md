# D2. A write is given up for a 500 whose cause would have passed

What is left is now a limit, and an ordinary test shows what happens. The rest of this entry is from before that.

No node can mend it without breaking another promise.

**How it showed.** A mutator calls a service that is down, and its backend answers 500. The backend still reaches Postgres, and so passes its probes. The write is rejected as `gave_up`, although it would have been saved later.

**Found by.** [The comparison of each promise with its first wording](D1-D7-exceptions-that-were-bugs.md).

**What was tried.** We treated 500 as we do 503, so that it never counts. `TestAMutatorThatFailsOnADeadServiceIsNotGivenUp` then passes. But `TestAMutatorThatAlwaysFailsIsGivenUpOnAnIdleNodeButNotInAnOutage` and
`TestAMutatorThatAlwaysCrashesIsGivenUpBesideLongTransactions` fail: a mutator that crashes on one write's arguments stops all of that device's later writes for good, which was [W8](W8-lasting-error-retried-for-ever.md).
That is the more common fault and loses more, so we undid the change.

**Why no fix is possible.** Take two backends. One answers 500 to a write for ever, and the node must give that write up, at some time T. The other sends the very same bytes until just after T, and then saves it.
Both pass every probe and save every other write, and Postgres shows the same of both. So the node does at T for the second what it does for the first. A longer wait only moves T.

Only the backend knows the difference, and the contract has a way to say it: 503, or `RetryLater` in `@levada/server`. Turning the default round, so that a backend must mark a crash, fails the backends that cannot:
the 500 of an uncaught exception is written by the framework.
