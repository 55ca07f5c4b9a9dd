# H12. A failed leader said that nothing was queued, while another tab's write was

**How it showed.** Two tabs were offline, near their quota. The leader's storage failed on a large write. The other tab then stored a small write, and failed on a large one.
Online again, that tab's next edit was `saved`. After a reload its small write was sent, and undid the edit.

**Found by.** A tester of the clients.

**Cause.** A leader whose storage has failed sends the writes that it had read, and then cleared [the note](C40-a-page-without-storage-writes-ahead.md) that writes are queued. It reads no more from the device, so it knew nothing of what other tabs had stored since.

**Fix.** The leader now asks the device whether anything is queued beyond what it has read (`Leftovers.hasUnread`). If it cannot read the device, it goes by the other tabs' messages, which now give the number of the last stored write.
If there is such a write, the leader leaves the note, and rejects its own new writes as `storage` until that write has been sent, as any other tab does. The writes that it had accepted before are the earlier ones, and are sent at once.

**Test.** "a failed leader lets no write overtake one that it has not read" in packages/client/test/unread.test.ts.

**Cost.** One read of the device for each batch of writes that a failed leader accepts while it still sends the queue. If every tab's storage has failed, none sends the unread write, so all reject writes until a tab is reloaded or opened.

**What lost.** A number in the note, in place of one bit: a tab must set the note before storage has given its write a number, and every driver would have to change.
To have the leader send the unread writes too: it has by then given their numbers to its writes in memory.
