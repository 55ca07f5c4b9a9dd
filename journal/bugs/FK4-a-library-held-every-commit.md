# FK4. A library's background work held every commit for 2 s

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** A mutator updated a counter, and called Segment's `analytics.track()`, which returns nothing to await. Ten likes of one post took 25 s, where they had taken 0.75 s.

**Cause.** The second fix of [TC1](TC1-unawaited-work-was-missed.md) always waited for a package's work, with the write's locks held. Segment keeps a promise pending until it sends its batch.

**Fix.** That change is undone. A package whose work has been waited for, and has left `tx` alone, is excused again.

**Tests.** packages/server/test/installed.test.ts.

**Cost.** A remainder of TC1 is open.
