# O140. The later rules were put in force over a backup's data

**How it showed.** A release dropped a `password` column, and so changed `person: {columns: [id, name]}` to `person: {}`. The backup from before the release was restored, and every user was sent the passwords. The same happened to private rows whose read rule had become `true`.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** The fix of [O10](O10-a-backup-brings-back-its-rules.md) had a node store the later configuration again. A configuration is only safe for the data that it was applied to. The backup's own is not surely safe either, which was O10.

**Fix.** A node puts no rules in force. When it finds that Postgres has gone back, it marks each table whose entry differs, or that only one side has, as `closed` in the stored configuration, and ends the epoch. Such a table is treated as one whose rules do not fit: queries are refused, writes wait, and `levada status` says what to do. No file has that mark, so any `levada apply` removes it. The table is still copied, so it opens without a backfill.

The older path, by which a running tailer stores its rules again after a restore without the schema `levada`, had the same fault. There are no rules of the backup's to compare with, so it closes each table that has come back with a column that it did not know. [U121](U121-a-backup-without-rules.md) is what is left of that.

**Tests.** `TestTheLaterRulesAreNotPutInForceOverABackup`, `TestARestoreWithoutTheSchemaLevadaClosesATableThatHasAnUnknownColumn` and `TestOnlyALaterConfigurationOfTheSameDatabaseClosesTables`. The tests of O10, and two of restores without the schema, now expect the refusal and then apply a file. After a round that had both an apply and a restore, the black-box check waits for the new epoch and applies again, as an operator must. It allows this refusal only there, and not after a failover, unless `failover_may_lose_writes` is set.

**Cost.** After such a restore, those tables are unavailable until an operator acts, even if only an index or a declared query differs. So is a table that a developer makes anew with a further column, by dropping the database under a running node.
