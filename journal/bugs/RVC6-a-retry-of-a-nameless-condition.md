# RVC6. The retry of a condition that `f8299e67` made compares only values (open)

**Found by.** An independent tester of conditions and files.

**How it showed.** Two offline edits raised `version`, and lost to Bob's. Retried in order, the second was saved over Bob's text.

**Cause.** Such a condition names no writes, and a retry has a new basis, so Postgres no longer sees that it was made on a rejected write.

**Fix.** None yet.

**What failed.** Postgres could remember the contents of a write that was made on a rejected one. But a user who makes the same edit anew, as when moving a card back, would then be rejected each time. The new client could give stored writes their names when it upgrades its store.

**Tests.** `TestTheRetryOfANamelessEditOnARejectedOneIsRejected`, which is expected to fail.

**Cost.** None.
