# H8. An app with SQLite that started on a full disk rejected every write

**How it showed.** The app had closed in good order, and started with less than 32 KiB free. It was online, but rejected every write as `storage`, though nothing was queued. That went on when there was room again.

**Found by.** A tester of the clients.

**Cause.** To read a file in WAL mode, SQLite must first make a `-shm` file. It could not, so the client could not tell whether writes were queued, and [had to assume so](C40-a-page-without-storage-writes-ahead.md).

**Fix.** The file now has a rollback journal, as [H4](H4-deletions-fail-on-a-full-disk.md) describes, and reading it needs no room. The client shows its rows and sends its queue as at any other start.

**Test.** "SQLite needs no new room to open its file and to delete" in packages/client/test/full.test.ts. We also ran it on a full tmpfs.

**Cost.** That of H4. A file from an earlier build changes its mode at the first start that has room.

**What lost.** `locking_mode = EXCLUSIVE` needs no `-shm` file. We tried to set it only after the failure, which has no effect. To set it always would lock out the processes of other users who share the file.
