# H34. `tx.read` failed on a long claim that ended in `.0`

**How it showed.** A mutator's read that compared an integer column with the claim `1234567890123456789.0` failed. The node and the client answered the same query.

**Found by.** A tester of the fix of H10, which caused it.

**Cause.** `claimLiterals` gave the digits as the token spelled them, and Postgres takes no fraction in an integer.

**Fix.** For an integer column it gives the whole number.

**Test.** Two more cases in `packages/server/test/exact-claims.test.ts`.

**Cost.** None.
