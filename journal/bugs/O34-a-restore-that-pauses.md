# O34. A restore by `psql` that pauses is taken to have ended

This bug is narrowed, and still open.

**How it showed.** A dump was piped into `psql`, and the pipe stalled for six seconds before a unique index. A write that breaks that index was saved, and the restore then failed to make the index and the publication.

**Found by.** A tester of the fix of [O2](O2-writes-into-a-half-restored-database.md), whose entry names this gap.

**Cause.** One quiet second counts as a restore's end. A paused `psql` is an idle session like any other, and a finished dump need not have a publication.

**Fix.** Postgres shows each session's last statement, and `pg_dump`'s are in capitals and name a schema. Where there is already a sign of a restore, Levada also waits while a session called `psql` has such a statement as its last. Waiting for the publication lost, since a dump need not have one.

**Test.** `TestNothingIsWrittenWhileARestoreByPsqlPauses`. It used to restore through the test's own pool, which no rule could tell from an app's; it now uses a session called `psql`. The tester's stalled pipe was run again too.

**Cost.** After a restore, `pg_upgrade` or a dropped publication, an idle `psql` in which the operator last typed such a statement holds up the next epoch. The log names it, and any other query in it ends the wait.

## The second fix

That left other programs, and a role without `pg_read_all_stats`, which cannot see another role's statements. To wait for those at any sign of a restore would stop sync for as long as an operator's terminal or an app's pool stays connected.

But a dump has its publication after its constraints. So while the publication is missing, and a synced table is another than its note says or the event trigger has seen a dump, Levada waits for any session whose last statement is an index, a constraint, a trigger or a policy in `pg_dump`'s spelling. An ordinary migration does not drop the publication.

**What failed.** We also had it wait for a `psql` whose statement is hidden, once the ledger had been replaced. That [stopped all sync after a finished restore](O403-waiting-for-any-psql.md), and was undone.

**Tests.** Those in `internal/upstream/paused_test.go`. The patterns were also compared with what `pg_dump` 15 writes.

**Cost.** After the restore of a dump that has no publication, such a session holds up the next epoch until it is closed. The log names it.

**Still open.** A dump that lacks the schema `levada` may leave the publication alone, or go into an empty database. Nothing then says what is yet to come, and the session looks like a pool's after a migration ([O143](O143-a-migration-after-a-dumps-settings.md)). A role without `pg_read_all_stats` cannot tell another program from the app at all, nor a restoring `psql` from an operator's. `TestARestoreInPlaceByAnotherProgramMayPause` is expected to fail.
