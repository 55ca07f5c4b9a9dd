# TS4. An earlier release's dump, restored in place twice, had a good write rejected

**Found by.** An independent tester of the operator's tools.

**How it showed.** A queued update of `INV-1`, which the dump had, was rejected as `missing_id`.

**Cause.** Such a dump lacks the tables of cuts and keys, so the first restore's cut stayed. The second upgrade emptied the list of keys, which alone showed that `INV-1` had come through that cut.

**Fix** (sql/77-keys.sql). The upgrade keeps the list and marks it as having stayed. `levada resume` then strikes out the keys that the dump lacks, as it does for a dump without the schema `levada`.
So a key that the app deleted between the two restores stays in doubt, as it does there.

**Rejected.** To delete the cuts that stayed. If the second dump has a row that got a lost key after the first restore, a queued write would reach that row.

**Test.** `TestAnEarlierReleasesDumpIsRestoredInPlaceTwice`, which has that case too.

**Cost.** One more column in `levada.computed`.
