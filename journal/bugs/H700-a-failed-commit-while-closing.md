# H700. A commit that throws and stands while the client closes costs a later write

**How it shows.** SQLite's `COMMIT` of an insert throws and yet stands, while `close()` is under way. Another write waits, which uses that insert's temporary id. The next start saves the insert once, but rejects the other write as `missing_id`. `onFailedWrite` hears of that.

**Found by.** A tester of the fix of H502. The last release has it too.

**Cause,** by reading. A client that is closing returns from a failed exchange at once (`#trade` in packages/client/src/group.ts), so the insert has no number, and the next exchange stores it again.
The copy settles as `unknown`, and that takes away the ids that the first had been given.

**Not tried.** No fix was built, for lack of time to have one tested. A closing client could store nothing more after a failure, or pass over a write that the device already has.

**Test.** packages/client/test/h700.known.ts, which is expected to fail.

**Since then.** This is fixed: see [905](../0905-a-queue-has-one-home.md). The test is now in packages/client/test/stray.test.ts.
