# O402. A driver's pause in a whole dump can be taken for the restore's end (open)

**How it shows.** A program other than `pg_restore` or `psql` restores a whole dump under a running node, and pauses among the indexes. Writes are saved ahead of a unique index and a foreign key, and the restore fails with `publication "levada" already exists`.

**Found by.** A tester, who attacked the second fix of [O34](O34-a-restore-that-pauses.md). The last release has this bug too.

**Cause.** Postgres shows only a session's last statement. Levada waits if that made an index, a constraint, a trigger or a policy, and so not after `COMMENT ON INDEX`, `CREATE STATISTICS` or `COMMIT`. The wait also ends at `CREATE PUBLICATION`, though the dump has yet to add its tables.

**No fix was built.** More patterns would catch the first two, but any pool's last statement can be `COMMIT`. And each further session that is waited for can stop sync after a dump that has no publication, as in [O403](O403-waiting-for-any-psql.md).

**Test.** `TestARestoreThatCommitsEachStatementMayPause` is expected to fail.
