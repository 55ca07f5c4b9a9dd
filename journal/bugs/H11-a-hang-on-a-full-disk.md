# H11. In Chromium, the client hung for good on a disk that was really full

**How it showed.** Another program filled the disk, and the app made a write. The client still said `online`, but stored, sent and showed nothing more, even when there was room again. A reload lost the writes made since.

**Found by.** A tester of the clients.

**Cause.** On a full disk, unlike at a quota, Chromium closes the connection. The client began its next transaction while that was under way. Chromium accepts such a transaction and never ends it, and the group's one loop waited for it.

**Fix.** A transaction now also fails when its database fires `close`. The client then goes on in memory, as after any other failure.

**Test.** "that the browser closes, leaving a transaction unanswered, holds up no write" in packages/client/test/chromium.test.ts. A test may not mount a small disk, so it imitates what we traced. We also ran the fix with Chromium's profile on a full tmpfs.

**Cost.** One event listener for each transaction.

**What lost.** A time limit on transactions. A slow one may still commit after the limit, and its writes would then be sent from memory and again from the device.
