# RVC6. The retry of a condition that `f8299e67` made compared only values

**Found by.** An independent tester of conditions and files.

**How it showed.** Two offline edits raised `version`, and lost to Bob's. Retried in order, the second was saved over Bob's text.

**Cause.** Such a condition names no writes, and a retry has a new basis, so Postgres no longer sees that it was made on a rejected write.

**Fix.** When today's client opens the store, it notes the earlier writes to each condition's row. A retry names those.

**What failed.** Postgres could remember the contents of a write that was made on a rejected one. But a user who makes the same edit anew, as when moving a card back, would then be rejected each time.

**Tests.** `conditions.test.ts`, and `TestANamelessEditFollowsEarlierRunsAndItsRetryNamesTheirWrites`.

**Cost.** Such a retry needs `anyway` if an earlier write to its row was discarded, though it may not have shown that. An app that stays on `f8299e67` retries as it always did.
