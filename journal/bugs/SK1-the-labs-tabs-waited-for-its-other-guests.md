# SK1. The lab's tabs waited for its other guests

**Found by.** [The soak](../1560-the-first-whole-soak.md), in four of its 18 runs with guests.

**How it showed.** A tab reported that "another tab holds the database, and does not answer", which fails a run.

**Cause.** At least in part the lab's. A tab stands still until each line of its history is recorded, and the recorder shared an event loop with nine busy guests. The client gives up on a tab that runs no timer for 15 s.

**What we changed** (packages/client/test/lab/main.ts). The guests in Node have a process of their own.

**What it gained.** `guests:lose-slot` on Quaydesk, on three cores beside four busy loops. It passed 1 of 3 runs before, and 3 of 3 after.

`guests:migrate` on Tallyboard then failed in the same way on a crowded machine.

**Fix.** The rest was the client's, which took silence for a failure of storage. A transaction now [waits for its turn](../1591-a-transaction-waits-for-its-turn.md).

**Test.** "no tab gives up its storage if a debugger holds the leader in a transaction" in packages/client/test/frozen.test.ts.

**Cost.** One more process in each run with guests. Behind a tab that stays paused inside a transaction, sync stands still until the browser ends that.
