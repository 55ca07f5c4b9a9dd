# FF4. A damaged inner page costs the queued writes below it

**Found by.** An independent tester of the fixes to devices.

**How it showed.** With the root page of `levada` overwritten, 20 queued writes were reported as `unknown`, and salvage erased the sound pages that held them.

**Cause.** Every read of a record passes through the root. Salvage then forgot the old table and ran `VACUUM`.

**Fix.** A partial index has each queued write and each group's state again, with its value. SQLite keeps it in the same transaction, also under an earlier release. Salvage reads from it what it cannot read from the table, so no single page costs a write.
If both copies are damaged, the table stays in the file until a logout, for a recovery tool.

**Tests.** packages/client/test/salvage.test.ts damages the table's root, the copy's, and both.

**Cost.** A queued write takes twice its room in SQLite, and a commit writes a few more pages. An existing file gets the index at its next start with room for it.
A table that stays has revoked rows too, and `VACUUM` fails meanwhile. A logout removes it for all users of the file.

**Not chosen.** To read the sound pages through `sqlite_dbpage`, which is an option of SQLite's build.
