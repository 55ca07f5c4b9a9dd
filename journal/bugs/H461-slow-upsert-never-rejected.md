# H461. A slow mutator whose upsert broke a constraint never got an outcome

**How it showed.** A mutator waited 12 s and then upserted a duplicate. After 150 s and 13 runs it was still pending, and its client's later writes waited behind it.

**Found by.** A tester of the fix of [H302](H302-racing-upserts-of-mutators.md), which caused it.

**Cause.** Three runs in one request outlasted the node's wait of 30 s, and each new request counted its runs from 0.

**Fix** (packages/server/src/handler.ts). It runs again only if a run as long as the last would end within `timeoutMs` of the request's start.

**Test.** packages/server/test/upserts.test.ts.

**Cost.** A mutator that takes over half of `timeoutMs` and loses a race for a new row is rejected, as in the last release.
