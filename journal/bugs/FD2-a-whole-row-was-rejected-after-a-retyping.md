# FD2. After a column was retyped, an older app's whole-row saves were rejected

**Found by.** An independent tester of the fix of RP9, which caused it. It was never released.

**How it showed.** `timestamp` became `timestamptz`. An older app then read a row, changed its title and saved it whole. The outcome was `bad_write`.

**Cause.** As in FD1, the value was labelled with the app's type, though it had been read in the new one.

**Fix.** That of FD1.

**Tests.** "an older app can save a whole row that it has read since a time got a zone" in packages/client/test/retyped.test.ts.

**Cost.** That of FD1.
