# FP5. A placeholder default told a hidden id

**Found by.** An independent tester of the fixes to devices.

**How it showed.** A key had `DEFAULT 0`, and a trigger copied an account's id into it. The outcome told that id to a user who could not read the row.

**Cause.** [The fix of TE8](TE8-a-key-that-lost-its-sequence.md) took any default for proof that no trigger had made the id.

**Fix.** With any trigger before inserts, the user must be able to read the row.

**Test.** `TestAQueuedInsertGetsItsIDHoweverPostgresNowMakesThat`.

**Cost.** Such an insert into a table that its user cannot read is rejected even if the trigger leaves the key alone, as it was before TE8.
