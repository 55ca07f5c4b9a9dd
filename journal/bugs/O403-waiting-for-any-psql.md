# O403. After a restore, any open `psql` stopped all sync

**How it showed.** Levada's role lacked `pg_read_all_stats`. A dump with the schema `levada` and no publication had been restored to its end. Sync and writes stood still for as long as anybody had a `psql` open.

**Found by.** A tester, who attacked the second fix of [O34](O34-a-restore-that-pauses.md). No release had this bug.

**Cause.** Until the publication was back, that fix took every `psql` whose statements are hidden for a paused restore. Such a dump never brings the publication back.

**Fix.** That part is undone. A bound on the wait would still have delayed each such restore, and missed a longer pause.

**Test.** `TestAPsqlWhoseStatementsAreHiddenIsNotWaitedFor`, which replaces the test of that wait.

**Cost.** Without that role, a pause of a restoring `psql` is taken for the end, as in the last release. That is part of O34.
