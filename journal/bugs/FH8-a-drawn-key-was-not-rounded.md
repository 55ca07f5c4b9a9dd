# FH8. A key that was drawn ahead was not rounded

**Found by.** An independent tester of the fixes to writes.

**How it showed.** Beside a `RULE`, an insert was rejected as skipped if its key had `timestamptz(3) DEFAULT now()`.

**Cause.** G301's fix looked for the row by the default's unrounded value.

**Fix.** A drawn number or time has its column's precision.

**Test.** `TestADrawnKeyIsRoundedAsItsColumnRoundsIt`.

**Cost.** None.
