# O34. A restore by `psql` that pauses is taken to have ended

This bug is fixed for `psql`, and open for other programs.

**How it showed.** A dump was piped into `psql`, and the pipe stalled for six seconds before a unique index. A write that breaks that index was saved, and the restore then failed to make the index and the publication.

**Found by.** A tester of the fix of [O2](bug-O2-writes-into-a-half-restored-database.md), whose entry names this gap.

**Cause.** One quiet second counts as a restore's end. A paused `psql` is an idle session like any other, and a finished dump need not have a publication.

**Fix.** Postgres shows each session's last statement, and `pg_dump`'s are in capitals and name a schema. Where there is already a sign of a restore, Levada also waits while a session called `psql` has such a statement as its last. Waiting for the publication lost, since a dump need not have one.

**Test.** `TestNothingIsWrittenWhileARestoreByPsqlPauses`. It used to restore through the test's own pool, which no rule could tell from an app's; it now uses a session called `psql`. The tester's stalled pipe was run again too.

**Cost.** After a restore, `pg_upgrade` or a dropped publication, an idle `psql` in which the operator last typed such a statement holds up the next epoch. The log names it, and any other query in it ends the wait.

**Still open.** A role without `pg_read_all_stats` cannot see another role's statements. To wait for every `psql` then, or for any program by its last statement, would stop sync for as long as an operator's terminal or an app's pool stays connected. `TestARestoreByAnotherProgramMayPause` is expected to fail.
