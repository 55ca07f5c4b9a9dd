# EXT1. On Android, the fallback to HTTP never connected

**Found by.** An independent tester of other projects' sources.

**How it showed.** With React Native's rule applied to `fetch`, even the probe failed. No phone was at hand.

**Cause.** Its requests had no `Content-Type`, and React Native's Android module sends no body without one.

**Fix.** They are `text/plain`, for which a browser sends no preflight either.

**Tests.** packages/client/test/android.test.ts.

**Cost.** 26 bytes a request.
