# FW3. A failed logout that nobody awaited went unreported

**Found by.** An independent tester of the last fixes. The fix of FU1 had caused it.

**How it showed.** On SQLite, such a logout raised no unhandled rejection.

**Cause.** It returned the very promise for which new clients wait, and that has a handler.

**Fix.** It returns a promise of its own.

**Test.** "a logout that fails, and that nobody awaits, is an unhandled rejection" in packages/client/test/logout.test.ts.

**Cost.** None.
