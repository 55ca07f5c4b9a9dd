# USR4. A failed retry went to the end of the list, so the older edit won

**Found by.** An independent tester who built an app for field service from the manual.

**How it showed.** Two edits of a job were rejected. The user retried the first too early, and later retried both in the list's order. The job ended with the first edit.

**Cause.** A retry is a new write, and the list was in the order of the writes' numbers.

**Fix.** A retry carries the number of its first try, and the list is sorted by that, in both clients.

**Tests.** "a retry that fails goes back to its place in the list" in packages/client/test/kept.test.ts, and `TestAFailedRetryKeepsItsPlace` in client/core.

**Cost.** None.
