# W13. One user held up everybody's long writes

**Found by.** The review of b9051ec.

**How it showed.** One user sent writes that deadlock among themselves on 200 sockets. Another user's write of 60 rows then took 15 s, where it takes 12 ms alone.

**Cause.** Long writes and second attempts skipped their user's turns, and joined one line for the patient connections, in which a user could have any number of places.

**Fix.** Every attempt first takes one of its user's turns, for Postgres and for the mutator backend alike (`places` in internal/write). This was done before the test was adopted.

**Test.** `TestDeadlockingWritesHoldUpNoOtherUser` fails only if the quickest of three such writes takes over 3 s by `timeOnIdleMachine`, which does not count time that other load takes. It failed at b9051ec.
After the fix of [W17](W17-a-write-outlived-its-right.md), the attacker's writes took turns at its membership and never deadlocked, so the test passed even without the users' turns.
Its rule now has no subquery, and it waits until a write has been retried. Without the turns, the honest writes take 16 s.

**Cost.** One user's long writes run fewer at a time.
