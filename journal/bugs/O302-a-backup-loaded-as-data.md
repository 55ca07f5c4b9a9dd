# O302. A backup that was loaded as data only took back an apply

**How it showed.** Under running nodes, one transaction truncated every table, Levada's too, and loaded a backup's rows. Users were at once sent rows that a later rule had hidden. Nothing was closed.

**Found by.** A tester of the operator's tools.

**Cause.** A node asks whether Postgres has gone back only when a run of ticks begins. The backup's rows of `levada.synced` came down the stream in the same epoch, and were followed like any apply. A `DELETE` of such a row ended the epoch, but a `TRUNCATE` was passed over.

**Fix.** A `TRUNCATE` of `levada.synced` ends the epoch too. Levada never truncates that table, and no migration of the app's tables cascades to it.

**Test.** `TestABackupThatIsLoadedAsDataInOneTransactionBringsBackNoRule`.

**Cost.** After such a restore every node copies again, as after any other.
