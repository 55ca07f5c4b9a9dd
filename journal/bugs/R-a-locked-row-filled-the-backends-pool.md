# One locked row filled the backend's pool

**Found by.** A developer, who gave each queue [ten times its load](../3342-ten-times-the-load.md).

**How it showed.** While 100 users' mutators waited for one locked row, another user's mutator waited until the lock was freed.

**Cause.** Each kept one of the pool's ten connections for 2 s, and a node retries 32 at once. Those that had waited 3 s for the pool were also sent a second time.

**Fix.** A mutator waits only 250 ms for a lock while the pool has a long line. A request is not sent again while the backend answers in order. The other user then waited for 5.4 s, behind the first round of attempts.

**Tests.** "gives up on a lock sooner" in `packages/server/test/room.test.ts`, and `TestRequestsThatWaitInABackendsLineAreSentOnce`.

**Cost.** At a full backend, mutators that queue for one row are rolled back and sent again more often.
