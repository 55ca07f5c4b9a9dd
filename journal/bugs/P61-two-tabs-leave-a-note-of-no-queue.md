# P61. Two tabs that failed together left a note of a queue that was not there

No write was lost or repeated: each was rejected at once, with the advice to reload, and that worked.

**How it showed.** In [the black-box check](../0800-runs-of-the-black-box-check.md), at seed 271021, two tabs wrote within 3 ms of each other on a full device with nothing queued. The second had all six of its writes rejected as `storage`, over 8 s.

**Found by.** The black-box check, seed 271021.

**Cause.** `Group.#trade` read [the note](C40-a-page-without-storage-writes-ahead.md), set it, and put back what it had read if storing failed. The second tab read the note that the first had set for a write that would never be stored.
It took that for a queue, and put it back after the first had cleared it. No tab with working storage was left to clear it again.

**Fix.** Only a tab that found the note clear takes it back. That works also if the database cannot be read. If it can, the second tab [asks it](P60-a-tab-without-localstorage-stays-blocked.md), and need not wait for the first.

**Test.** "two tabs that fail at once with no queue go on in memory" in packages/client/test/unread.test.ts.

**Cost.** None beyond that of P60.
