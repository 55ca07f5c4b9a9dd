# H9. After the site's data was cleared, a tab wrote ahead of its own queued write

**How it showed.** A tab that did not lead had a write queued, and the user cleared the site's data. The tab's next edit was `saved`. The leader then sent the earlier write from its memory, which undid the edit.

**Found by.** A tester of the clients.

**Cause.** The missing note was read as "nothing is queued". [The fix for C80](C80-a-cleared-note-was-taken-for-no-queue.md) had mended that by the time we looked, but a second way to the same end remained.
A tab that was opened after the clearing found an empty database, and set the note to "nothing is queued", while the leader still had the queue.

**Fix.** A tab clears the note only if it leads, or has just seen writes settled. A new tab can lead only once the old leader has sent its queue, or has given it up.

**Test.** "that is cleared lets no tab write ahead of the leader's queue, though a new tab finds none" in packages/client/test/chromium.test.ts.

**Cost.** None.
