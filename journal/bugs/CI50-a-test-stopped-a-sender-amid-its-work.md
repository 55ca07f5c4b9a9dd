# CI50. A test stopped Postgres's sender amid its work

**Found by** CI, in the second run on `b9d0490f`. The first had passed.

**How it showed.** `TestTailGivesUpOnASilentPostgres` waited for two minutes, and the Tail never gave up.

**Cause** (by reading). A Tail waits for a silent sender for as long as Postgres shows that one at work. The test stopped the sender just after its start, and only hoped that it was idle by then.

**Fix.** The test now makes sure that the sender has stopped while it was idle. Its limit and its checks are unchanged.

**What is left.** A Tail also waits for a sender that is frozen amid its work, until that goes on or is ended. Postgres shows it just like one that prints a huge value. No test stages that.

**Cost.** None.
