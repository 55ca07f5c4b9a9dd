# H22. SQLite's reserve took the last room on the disk

**How it showed.** An app that started with 1 to 2 MB free filled the disk itself, and then kept no write on the device.

**Found by.** A tester of the fixes to the client's storage.

**Cause.** [The fix for H4](H4-deletions-fail-on-a-full-disk.md) grows the journal by inserting 1 MiB and overwriting it. When only the insert fitted, its megabyte stayed in the file.

**Fix.** If the overwriting fails, the reserve is dropped and the file is compacted. The journal keeps what it got, and the next start tries again.

**Test.** "SQLite gives back its reserve if there is no room for the journal too" in packages/client/test/full.test.ts. We also ran it on a tmpfs with 300 to 2,200 KB free.

**Cost.** While so little is free, each start fills the disk for a moment, and runs `VACUUM`.

**Also seen.** After a kill during a commit, SQLite deletes the journal as it rolls back, and it is not grown again. It then has the size of the largest later commit, so H4 is likelier on such a device.

**What a tester found afterwards (H27).** `VACUUM` needs a journal as large as the file. So with a file of 4.7 MB and 1 to 2 MB free, it fails, and the file and its journal keep the rest of the disk. The client's writes are still queued, in that room. We left that.
