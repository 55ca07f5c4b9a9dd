# G34. A migration ignored its lock_timeout, and blocked the app's reads

**How it showed.** One transaction added a label to an enum, and stayed open for 25 s. Another, with `lock_timeout = '1s'`, added a column to a table that uses the enum. It kept that table locked
for all 25 s, and the app's own `select` waited as long. Before K13's fix it had ended after 1 s.

**Found by.** A tester of the fixes of O21, O22 and O23.

**Cause.** The event trigger used to queue for the table's note, and Postgres ended that wait at `lock_timeout`. [K13's fix](K13-levada-made-two-migrations-deadlock.md) made it poll, which Postgres does not time,
and [O22's](O22-two-migrations-stopped-all-sync.md) lengthened the polling from 5 s to a minute.

**Fix.** `levada.note_migration` stops waiting for another migration once it has polled for `lock_timeout`. The migration then goes on unnoted, which stops no delivery. As in Postgres, the limit is for each wait, so for each table.

**Test.** `TestAMigrationWaitsForAnotherNoLongerThanItsLockTimeout`.

**Cost.** Such a migration's table is hidden until the other migration has ended, and is then backfilled.

**What lost.** To let `lock_timeout` also end the wait for a tailer, which is 5 s at most. A tailer looks four times a second, so a short limit would often miss it, and every delivery would then wait for the migration's commit.
