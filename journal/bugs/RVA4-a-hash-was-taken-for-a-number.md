# RVA4. Trusted work could not save a composite value with a text like 12e4567

**Found by.** An independent tester of the fixes to mutators' reads.

**How it showed.** A row with a commit's short hash was rejected, for the length of its numbers.

**Cause.** The fix of [MUT8](MUT8-values-that-grow-in-postgres.md) took every composite type for one that holds numerics, as row writes do, and applied that to `tx.trusted`.

**Fix.** `tx.trusted` is bounded only in types that surely hold numerics. A row write, and an operation as the user, still refuse such a text.

**Tests.** packages/server/test/worst-values.test.ts.

**Cost.** Trusted work must itself bound a user's number that goes into a composite value, as in f8299e67.
