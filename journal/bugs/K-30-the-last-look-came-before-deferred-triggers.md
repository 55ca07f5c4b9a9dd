# K-30. A mutator's last look came before some deferred triggers

**Found by.** The developer of mutators that act as their user, who had left it as a limit.

**How it showed.** If deferred triggers fail when they are run early, they are left to the commit. A ban that committed during those did not stop the mutator.

**Cause.** A row write leaves its look to a trigger that queues itself until it is the last. A mutator's commit already has such a trigger, and two would never end.

**Fix.** The look is the query of a cursor `WITH HOLD`. See [3202](../3202-the-last-look-and-the-commit.md).

**Tests.** packages/server/test/revocations.test.ts.

**Cost.** Such a mutator plans its look at each run. If it bans its own user under a nested rule, it locks the tables of bans.
