# FM2. A timestamp trigger made keys doubted

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** After a restore that lost nothing, edits of a row that the same queue had made were rejected, and so was a second user's upsert. The table only had a trigger for `updated_at`.

**Cause.** A regression. Any trigger before inserts was taken to make the key.

**Fix.** A trigger counts only for an integer key, and only if there is a sequence that no column uses. Even then, `levada.may_set` leaves out a PL/pgSQL trigger that has neither the key nor the whole row as a target, and returns no other row. It errs towards doubt. `levada.may_repeat` does the same for a default that uses no table and no sequence.

**Tests.** `TestAKeyThatNoRestoreCanGiveAgainIsNotDoubted` and `TestATriggerIsTakenToMakeTheKeyUnlessItPlainlyCannot`.

**Cost.** A sequence that a function hides skips two values after a restore. Other keys that a trigger makes are [not covered](RS4-a-key-that-a-trigger-makes.md).
