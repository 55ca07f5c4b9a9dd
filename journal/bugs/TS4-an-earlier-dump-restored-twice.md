# TS4. An earlier release's dump, restored in place twice, had a good write rejected (partly open)

**Found by.** An independent tester of the operator's tools.

**How it showed.** A queued update of `INV-1`, which the dump had, was rejected as `missing_id`.

**Cause.** Such a dump lacks the tables of cuts and keys, so the first restore's cut stayed. The second upgrade emptied the list of keys, which alone showed that `INV-1` had come through that cut.

**Fix** (sql/77-keys.sql). The upgrade keeps the list and marks it as having stayed. `levada resume` then strikes out the keys that the dump lacks, as it does for a dump without the schema `levada`.

**Rejected.** To delete the cuts that stayed. If the second dump has a row that got a lost key after the first restore, a queued write would reach that row.

**Test.** `TestAnEarlierReleasesDumpIsRestoredInPlaceTwice`, which has that case too.

**Cost.** One more column in `levada.computed`.

**What is open.** If the app deletes a row between the two restores, the list has its key as gone. The second restore brings the row back, and it counts as new, so a queued write to it is rejected. The same holds for a dump without the schema `levada`.
`TestAQueuedWriteReachesADumpsRowThatWasDeletedBetweenTwoRestores` shows both, and is expected to fail. No fix was tried: a later dump may have another row by that key.
