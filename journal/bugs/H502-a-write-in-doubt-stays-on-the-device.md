# H502. A write whose commit threw, and yet stood, stayed on the device

**How it showed.** SQLite's `COMMIT` of a write threw but stood, as in [H401](H401-a-commit-that-threw-and-stood.md). If the write was then rejected, the next start showed it again until it connected.
If other writes were queued at the time, every later write of that run was rejected with the code `storage`, though the queue was sent and the disk was well. The last release did both.

**Found by.** A tester of the fix of H401.

**Cause.** The write lay just after `Leftovers.last`. `dropWrites` deletes only up to there, and `hasUnread` took it for another tab's write, which this tab must not overtake.

**Fix.** Where tabs do not share the database, a client that goes on to send such a write from memory first deletes it from the device. `hasUnread` passes over it, in case that fails; the deletion is tried again every second.
It is found by its JSON, which has its unique name, and not by its number, which might mean another write on the device. So only a write whose `queued` is false can be deleted.
If the queue is left to the next start, the write is left with it, and is `unknown`, as before. If nothing can be deleted, a rejected write can still come back: that is H4.

**Tests.** packages/client/test/stray.test.ts.

**Cost.** If the app closes before it has sent the write, the next start no longer sends it by luck. Its number stays used, so the next start may send a stand-in for it, which the node rejects and the app does not hear of.
