# O11. A dump without the schema `levada`, restored in place, was taken for a migration

This bug is narrowed, and still open.

**How it showed.** After `pg_restore --clean` of `pg_dump -n public`, clients had lost saved writes and were told nothing. Without `-1`, every open query was refused as `bad_query` until a reload.

**Found by.** A tester of the operator's tools.

**Cause.** The schema `levada` survives with its newer ledger. All that Levada sees is each table being dropped and made again.

**Fix.** When a session called `pg_restore` drops a synced table or one of its indexes, the event trigger ends the epoch, and notes the synced tables in `levada.meta.restoring`. Writes wait while that is set. The next epoch waits for `pg_restore` to leave ([O2](O2-writes-into-a-half-restored-database.md)), so no client sees a table missing. If none of the noted tables is left, that epoch begins with a new secret, and clients are told `client_expired`.

`ledger_behind` lost: the dump may have a pending write, which its client would send again. Expiring the ids after the restore of only some tables lost too: a nightly refresh of one table would cost every offline device its queued writes.

**What that left.** `psql` runs migrations too, so its name says nothing, and without the event trigger nobody sees who dropped a table. Such a restore is the very statements of a migration that makes each table anew, and we found nothing to tell them apart by. The documents say to restore such a dump into an empty database.

**Tests.** `TestPgRestoreInPlaceIsNotTakenForAMigration`. `TestClientsAreToldOfARestoreInPlaceByPsql` is expected to fail.

**Cost.** `pg_restore --clean` of one synced table now stops all sync until it ends, and makes every node copy again, where one table was backfilled. Each write reads the one row of `levada.meta` once more, which was not measured.

## The second fix

It was wrong that nothing tells such a restore from a migration. Every script of `pg_dump` begins by setting `check_function_bodies`, `row_security` and `xmloption`, and the event trigger runs in that session (`levada.runs_dump`). Tools that write migrations set at most the first. Three more ways of restoring were also missed:

- The operator drops the schema, and the dump only creates. So a dump's `CREATE TABLE` of a synced table counts as its `DROP` does.
- A dump made with `-N levada` has the event triggers and the publication, and drops those first. So a mint that finds another publication, with the same ledger, also looks for replaced tables (`levada.end_restore`).
- There is no event trigger. The tailer then ends the epoch if it sees a table dropped or made while `pg_restore` is connected.

Which restores expire the client ids is in [O35](O35-a-restore-in-place-that-lacks-a-table.md).

**Tests.** `TestClientsAreToldOfARestoreInPlaceByPsql` now passes. Its session lacked the dump's settings, so it was a migration; that case stays, and asserts that nobody is told of a loss. Also `TestADumpThatMakesADroppedTableExpiresTheClientIDs` and `TestPgRestoreIsNoticedWithoutTheEventTrigger`. Each way was also run with the real `pg_dump`, `pg_restore` and `psql`.

**Cost.** A migration that has all three settings and drops a synced table or index is taken for a restore.

**Still open.** Without the event trigger, `psql` is not noticed, nor is a `pg_restore` that has left before a tailer looks. The catalog afterwards is that of a migration which copies the rows aside and back, and a session's settings cannot be read from another. `TestARestoreInPlaceByPsqlIsNoticedWithoutTheEventTrigger` is expected to fail.

## The third fix

A table that the operator drops beforehand is gone as by any migration, so its open queries were refused until a reload. Both clients now open each query that was refused as `bad_query` once more when they are told `client_expired`. After a restore that expires no ids, as of one table that only the app writes, they still need a reload.

**Tests.** `TestAQueryOfATableThatWasDroppedForARestoreIsServedAgain`, and `restored-table.test.ts`.

**Cost.** A query that is simply wrong is `partial` for a moment, and is refused and reported a second time.

**What failed.** We built two ways to notice `psql` without the event trigger, and ran each against a restore and a migration. The migration, also by `psql`, copies the rows to a new table, drops the old one, and renames the new.

- The tailer ends the epoch if a table is replaced while a `psql` has a statement like a dump's as its last. That noticed the restore, unless the tailer was away. It also took the migration for one, since that was in capitals and named the schema.
- The tailer ends the epoch if every synced table is replaced at once. That noticed the restore even if the tailer was away. It also took the migration for one, in an app that syncs only that table.

Either would end every offline device's queued writes as `unknown` at such a migration, so neither was kept.
