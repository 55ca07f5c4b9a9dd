# FF4. A damaged inner page costs the queued writes below it

**Found by.** An independent tester of the fixes to devices.

**How it showed.** With the root page of `levada` overwritten, 20 queued writes were reported as `unknown`, and salvage erased the sound pages that held them.

**Cause.** Every read of a record passes through the root. Salvage then forgot the old table and ran `VACUUM`.

**Fix.** In part. A table with a record that could not be read stays in the file until a logout, for a recovery tool.

**Tests.** packages/client/test/salvage.test.ts, and ff4.known.ts for what is left.

**Cost.** That table's rows stay too, also revoked ones, and `VACUUM` fails meanwhile. A logout must erase its user's rows, so it removes the table for all users of the file.

**What is left.** The writes are not sent. The driver has only SQL, which reaches those pages only through `sqlite_dbpage`, an option of SQLite's build. We have not tried that, nor a second copy of each write.
