# H4. On a disk that was really full, a restart brought back a rejected write and earlier rows (narrowed)

**How it showed.** An app with SQLite had a write queued when another program filled the disk. The client went on in memory, reported the write as rejected, and showed a later commit. After a restart without a network, it showed that write again, and the earlier rows.

**Found by.** A tester of the clients.

**Cause.** A client that goes on in memory deletes from the device what is out of date. That works at a quota. On a full disk SQLite has to append the deletion to its write-ahead log, and fails. The client never tried again.

**Fix.** There are two parts.

- A deletion that fails is tried again each second, and when the client closes (`Leftovers`). This is for every driver.
- SQLite now has a rollback journal that stays on the disk (`journal_mode = PERSIST`), and is grown to 1 MiB when the file is first opened. A deletion changes the database in place and is journalled in that room, so it needs no more. This also mends [H8](H8-starting-on-a-full-disk.md).

**Test.** "what could not be deleted goes once there is room" and "SQLite needs no new room to open its file and to delete" in packages/client/test/full.test.ts. We also ran it on a full tmpfs, with SQLite and with Chromium.

**Cost.** SQLite now waits for the disk at every commit, and more than once. On a busy Linux machine a small commit took 1.3 ms, where it had taken 0.6 ms, or 0.07 ms if it changed no row and no write. We have not measured a phone.
The first start took 23 ms in place of 4. The journal takes 1 MiB, and the database file is at least as large. A program that reads the file now holds up a commit, which waits for up to 30 s ([H23](H23-a-long-read-held-the-client-up.md)).
With H7, H9, H11, H12 and the other fixes of that day, the bundle has grown from 46.2 to 47.0 KB, and its test now allows 48.

**What lost.** To keep the write-ahead log, and reuse it after a checkpoint: the checkpoint may itself need room, and the log is deleted when the app closes. A second file to be emptied in need: SQLite cannot attach it while it cannot open the first, which we tried.

**What is left.** A browser's IndexedDB cannot delete on a full disk, and gives a page no way to set room aside. If the tab closes before there is room, the next load shows the old rows and writes until it connects; we saw that in Chromium.
The same goes for SQLite if the file stays locked or in WAL mode, or if one deletion changes over 1 MiB of pages. No write is repeated. With nothing writable, the next load cannot tell this history from one in which nothing was shown.
The only cure would be to show no commit and no outcome while the disk is full, which stops the app for every user with a full disk. packages/client/test/h4.known.ts shows this case.

**Since then.** Rejected writes no longer come back, and the earlier rows are a stated limit: see [905](../0905-a-queue-has-one-home.md). The test is now in packages/client/test/full.test.ts.
