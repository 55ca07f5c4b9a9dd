# FR4. An edit that repeated its row's target was rejected

**Found by.** An independent tester of the fixes.

**How it showed.** A backup had a note with the kind `bill` and the target `none`. After the restore, a queued edit that repeated both, as a form does, was rejected as `missing_id`. So was a new note with that target.

**Cause.** A regression from a fix for [FQ3](FQ3-another-table-had-a-lost-key.md), which was never released. It ignored all of the column's rows, since some might be of another kind. That included the edited row.

**Fix.** That fix was reverted. A repair would have to compare kinds of any type in Postgres, and to close [FR3](FR3-a-kind-was-overruled-by-the-rest-of-the-write.md) too. There was no time to have that tested.

**Test.** `TestAQueuedWriteMayRepeatTheKindAndTargetOfABackupsRow`, which fails with the reverted code.

**Cost.** FQ3 is open again for a single row operation that sets its kind.
