# WR10. A mutator wrote a retyped column back changed

**Found by.** An independent tester of writes.

**How it showed.** Two `int` columns became `text`. Before its release, the backend read a row and saved it whole, which stored `NaN` for `INV-12` and `2134` for `02134`.

**Cause.** Values were read and written by the generated type, which nothing compared with Postgres's.

**Fix.** After each generated statement, and before a rejection, packages/server/src/fit.ts asks for the types of the columns in use. If one has left its family of types, the write waits for the release. A widened integer waits only for a value that a double cannot hold.

**Tests.** packages/server/test/retyped.test.ts.

**Cost.** One more round trip for each operation that uses a column for the first time in its transaction.
