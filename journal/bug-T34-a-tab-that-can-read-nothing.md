# T34. A tab that can read neither its database nor `localStorage` rejects writes until a reload

This bug is open. No write is lost or repeated: each is rejected at once, with the advice to reload.

**How it shows.** A tab's storage fails, also for reading, while writes are queued. It has no `localStorage`, as in a worker. It goes on rejecting writes as `storage` after the leading tab has sent the queue.
The outcome that promise 59 first stated for such a tab is that it goes on in memory.

**Found by.** The developer who fixed [P60](bug-P60-a-tab-without-localstorage-stays-blocked.md), of which this is the rest.

**Cause.** The tab must not write ahead of the queue, and learns that the queue is gone only from the database or from the note in `localStorage`.

**Why it is open.** No further fix was built. The leader could tell the tab, but that is a new message between tabs, and a mistake in it would reorder writes, which is worse than this refusal.

**Test.** packages/client/test/t34.known.ts, which is expected to fail.
