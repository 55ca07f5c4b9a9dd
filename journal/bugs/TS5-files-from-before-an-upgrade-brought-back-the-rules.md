# TS5. Files from before `pg_upgrade` brought back the earlier rules

**Found by.** An independent tester of restores.

**How it showed.** A base backup was taken, Postgres was upgraded, and a read rule was tightened. When the backup was restored, a connected client was sent the hidden row, and `levada status` passed. A restore into an empty database in place of the upgrade did the same.

**Cause and fix.** Those of [TS2](TS2-an-undone-restore-brought-back-the-rules.md). The later rules had been applied under another system id or database OID, and so passed for a staging copy's. If the backup comes back under another URL, what is open there is open here.

**Test.** `TestFilesFromBeforeAMoveToAnotherDatabaseDoNotBringBackTheirRules`. With a real `pg_upgrade` from 15 to 17, the table is now closed too.

**Cost.** None beyond TS2's.
