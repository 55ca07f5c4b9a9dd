# FP3 and FP4. Damage that SQLite does not notice cost queued writes

**Found by.** An independent tester of the fixes to devices.

**How it showed.** An overwritten overflow page made a write `unknown`. A zeroed sector of the primary key's index dropped 11 of 30 writes, and nothing was reported.

**Cause.** Neither makes the file "malformed", so the queue's copy was never read.

**Fix.** Each start compares the copy with what the primary key finds, and salvages the file if they differ. Salvage takes the records that either has, and of each the value that parses.

**Tests.** packages/client/test/salvage.test.ts, "has damage that SQLite does not notice".

**Cost.** A start reads the queue twice more. Damage to the copy alone also has the rows synced again.
