# S2. Small updates of long rows stalled the node

**How it showed.** One user changed a number in 15 of its own rows of 1 MB, hundreds of times a second. Other users' commits then took up to 23 s, and ever longer.

**Cause.** Such a write is tiny in the stream, but every node rebuilds each whole row. Nothing charged those bytes to the user.

**Fix.** The rows that a write leaves behind count against a quota of its user, of 64 MiB and then 1 MiB a second (`runPaced` in internal/write). This was done before the test was adopted.

**Test.** `TestSmallUpdatesOfLongRowsWaitForTheirUsersQuota` makes the attack on a real node, and counts the writes that get through. The first form of the test timed the other user instead.
It failed at b9051ec, and now gives at most 0.2 s.

**Cost.** A user who keeps changing long rows waits. What a mutator writes is not counted, as docs/security.md says.
