# O2. Writes were saved into a half-restored database, and broke the restore

**How it showed.** While `pg_restore` ran, a write that breaks a unique index was saved, the app's trigger did not fire, and the restore then failed to make that index. With no write at all, the tailer made the publication first, and the restore failed on that.

**Found by.** A tester of the operator's tools.

**Cause.** The only fence on writes was the time at which Postgres started, and a dump is restored without a restart. The tailer minted an epoch as soon as the ledger had its key, which comes before the app's indexes.

**Fix.** A node writes only in the ledger that its copy is of ([O4](O4-writes-repeated-after-a-dump-without-the-schema.md)), so writes wait for the next epoch. And nothing is installed or minted, and no table of records is made, while a restore seems to be under way (internal/upstream/restore.go). Postgres does not say when one has ended. So Levada waits while a session called `pg_restore` is connected to the database, or `levada.meta` has no key. If the schema is a copy, or its publication is another, it also wants a second in which nobody does a restore's work ([O31](O31-routine-work-taken-for-a-restore.md)). That is for `psql`.

Waiting for the dump's own publication lost: a dump need not have one.

**Test.** `TestNothingIsWrittenWhileADumpIsBeingRestored`.

**Cost.** Sync comes back a second later after a dump's restore, or after the publication was dropped. An unrelated `pg_restore` into the same database holds up a new epoch until it ends, and the log names its process. A restore that pauses for over a second with no `pg_restore` connected, after `levada.meta` has its key, is taken to have ended; the documents say to stop Levada for such a one.
