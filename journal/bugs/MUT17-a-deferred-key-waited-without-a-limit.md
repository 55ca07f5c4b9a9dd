# MUT17. One locked row held up all users' mutators

**Found by.** An independent tester of writes.

**How it showed.** Twelve users commented on a locked issue, through a deferred key. Another user's comment on another issue took 18 s.

**Cause.** `levada.finish` went back to the connection's default `lock_timeout`. On a node's connection that is 500 ms, and on a backend's none. So each mutator kept a connection of the pool for all its time.

**Fix.** A mutator keeps the limit that it has.

**Tests.** packages/server/test/revocations.test.ts.

**Cost.** None.
