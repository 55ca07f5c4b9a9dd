# S2. Small updates of long rows stalled the node

**Found by.** The review of b9051ec.

**How it showed.** One user changed a number in 15 of its own rows of 1 MB, hundreds of times a second. Other users' commits then took up to 23 s, and ever longer.

**Cause.** Such a write is tiny in the stream, but every node rebuilds each whole row. Nothing charged those bytes to the user.

**Fix.** The rows that a write leaves behind count against a quota of its user, of 64 MiB and then 1 MiB a second (`runPaced` in internal/write). This was done before the test was adopted.

**Test.** `TestSmallUpdatesOfLongRowsWaitForTheirUsersQuota` makes the attack on a real node for 30 s, counts the writes that get through, and allows each write of the other user 3 s by a clock of its own.
It failed at b9051ec. That clock (`timeOnIdleMachine`) runs only while the test has a core and the servers answer, so other load hardly moves it. It does not count a stall that also holds up those answers. Without the quota it shows 11 s.

**Cost.** A user who keeps changing long rows waits. What a mutator writes is not counted, as docs/security.md says.
