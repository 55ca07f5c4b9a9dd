# OPS11. One queued write stopped an older app from writing for good

**Found by.** An independent tester of the operator's procedures.

**How it showed.** Its column had been dropped and added. The write was to be held, which that client could not do. OPS16 showed the same for each new install.

**Cause.** A hold by name.

**Fix.** Such a column is the same column, and no write is held for a name ([3100](../3100-when-a-name-passes-on-ask.md)).

**Tests.** `TestAWriteFromBeforeTheFirstRowsIsSavedIfItsColumnIsMadeAgain`, packages/client/test/renames.test.ts.
