# SK1. The lab's tabs waited for its other guests

Narrowed, and still open.

**Found by.** [The soak](../1560-the-first-whole-soak.md), in four of its 18 runs with guests.

**How it showed.** A tab reported that "another tab holds the database, and does not answer", which fails a run.

**Cause.** At least in part the lab's. A tab stands still until each line of its history is recorded, and the recorder shared an event loop with nine busy guests. The client gives up on a tab that runs no timer for 15 s.

**What we changed** (packages/client/test/lab/main.ts). The guests in Node have a process of their own.

**What it gained.** `guests:lose-slot` on Quaydesk, on three cores beside four busy loops. It passed 1 of 3 runs before, and 3 of 3 after.

**What stays.** `guests:migrate` on Tallyboard then failed in the same way on a crowded machine. The next step is to trace that tab's timers around a freeze of 14 s. The test is `lab/known/sk1.sh`, which shows the bug only by chance.

**What failed.** [To wait without a limit](../1591-a-transaction-waits-for-its-turn.md) passed those runs, but a paused tab then held up the others for a minute. We undid it.

**Cost.** One more process in each run with guests.
