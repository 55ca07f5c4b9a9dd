# O303. A whole dump that leaves the ledger alone is taken for a migration

This bug is still open.

**How it showed.** With the guide's roles, the database's owner ran `pg_restore --clean` of a whole dump while Levada was stopped. About 80 saved writes were lost, and no client was told. Nor was any with Levada running, after `DROP SCHEMA public CASCADE` and a restore without `--clean`.

**Found by.** A tester of the operator's tools.

**Cause.** The owner may read the schema `levada`, but not drop or write it, and without `--clean` nobody drops it. The restore passes over those errors, and replaces only the app's tables. The ledger stays ahead of the data, and the publication stands. That is the state of [O11](O11-a-restore-in-place-taken-for-a-migration.md): without the event trigger, and with no tailer that sees `pg_restore` connected, it is what a migration leaves that makes each table anew.

**Why it is not fixed.** The tester proposed to expire the client ids if every synced table is replaced at once. That was built and run for O11, and was not built again. It took an ordinary migration for a restore, in an app that syncs one table, which ends every offline device's queued writes as `unknown`.

A sure sign would be a mark on each of the app's tables which a dump carries and a migration does not copy. Levada would have to keep altering those tables to renew it. That was not built.

**What to do.** Restore in place with `--clean`, as Levada's role or a superuser, so that the ledger goes back too. Or have the event triggers made, or restore into an empty database. The documents now say so.

**Test.** `TestAWholeDumpThatLeavesTheLedgerAloneIsNoticedAfterAStop` is expected to fail.
