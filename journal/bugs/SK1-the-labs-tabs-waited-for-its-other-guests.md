# SK1. The lab's tabs waited for its other guests

**Found by.** [The soak](../1560-the-first-whole-soak.md), in four of its 18 runs with guests.

**How it showed.** A tab reported that "another tab holds the database, and does not answer", which fails a run.

**Cause.** The lab's. A tab stands still until each line of its history is recorded, and the recorder shared an event loop with nine busy guests. The client rightly gave up on a tab that ran no timer for 15 s.

**Fix** (packages/client/test/lab/main.ts). The guests in Node have a process of their own.

**Test.** `guests:lose-slot` on Quaydesk, on three cores beside four busy loops. It passed 1 of 3 runs before, and 3 of 3 after. It is not part of CI.

**Cost.** One more process in each run with guests.
