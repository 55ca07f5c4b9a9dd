# P61. Two tabs that fail together leave a note of a queue that is not there

**Open.** No write is lost or repeated: each is rejected at once, with the advice to reload, and that works.

**How it showed.** In [the black-box check](800-runs-of-the-black-box-check.md), at seed 271021, two tabs wrote within 3 ms of each other on a full device with nothing queued. The second had all six of its writes rejected as `storage`, over 8 s.

**Cause,** by reading. `Group.#trade` reads [the note](bug-C40-a-page-without-storage-writes-ahead.md), sets it, and puts back what it read if storing fails. The second tab reads the note that the first has set for a write that will never be stored.
It takes that for a queue, and puts it back after the first has cleared it. No tab with working storage is left to clear it again.

**Test.** packages/client/test/p61.known.ts. Its control, in which one tab fails after the other, passes.

**A fix to try.** That for [P60](bug-P60-a-tab-without-localstorage-stays-blocked.md) should mend both: ask the database, which is only full, whether anything is queued.
