# O11. A dump without the schema `levada`, restored in place, was taken for a migration

This bug is narrowed, and still open.

**How it showed.** After `pg_restore --clean` of `pg_dump -n public`, clients had lost saved writes and were told nothing. Without `-1`, every open query was refused as `bad_query` until a reload.

**Found by.** A tester of the operator's tools.

**Cause.** The schema `levada` survives with its newer ledger. All that Levada sees is each table being dropped and made again.

**Fix.** When a session called `pg_restore` drops a synced table or one of its indexes, the event trigger ends the epoch, and notes the synced tables in `levada.meta.restoring`. Writes wait while that is set. The next epoch waits for `pg_restore` to leave ([O2](bug-O2-writes-into-a-half-restored-database.md)), so no client sees a table missing. If none of the noted tables is left, that epoch begins with a new secret, and clients are told `client_expired`.

`ledger_behind` lost: the dump may have a pending write, which its client would send again. Expiring the ids after the restore of only some tables lost too: a nightly refresh of one table would cost every offline device its queued writes.

**What is left.** `psql` runs migrations too, so its name says nothing, and without the event trigger nobody sees who dropped a table. Such a restore is the very statements of a migration that makes each table anew, and we found nothing to tell them apart by. The documents say to restore such a dump into an empty database.

**Tests.** `TestPgRestoreInPlaceIsNotTakenForAMigration`. `TestClientsAreToldOfARestoreInPlaceByPsql` is expected to fail.

**Cost.** `pg_restore --clean` of one synced table now stops all sync until it ends, and makes every node copy again, where one table was backfilled. Each write reads the one row of `levada.meta` once more, which was not measured.
