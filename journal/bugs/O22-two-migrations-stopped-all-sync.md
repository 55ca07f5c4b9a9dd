# O22. Two overlapping migrations of one table stopped all sync

**How it showed.** One transaction added a label to an enum, and stayed open for 20 s. Another added a column to a table that uses the enum. From Postgres 17 nothing was delivered, of any table, from 5 s on
until the first ended. On 15 that table was hidden. There was no deadlock, and before K13's fix the second migration had simply waited.

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** [K13's fix](K13-levada-made-two-migrations-deadlock.md) gave up the wait for the note's row after 5 s, whether or not there was a cycle. The tailer then found a migration without a note, and queued for that row before it would deliver more.

**Fix.** It has two parts.

- The trigger goes on polling unless the row's holder waits for it. Migrations announce by shared advisory locks which notes they hold and which they poll for, and `levada.awaited_by` follows those and
  `pg_blocking_pids`. So it also finds two triggers that poll for each other, and a real cycle now costs no wait. One script that drives both connections cannot be seen, so the wait still ends after a minute.
- To give up no longer stops deliveries. The row in `levada.unnoted` has the table's shape after that migration. While the catalog still has that shape, the table is hidden from the right commit, and the tailer
  does not wait for the note. The shape is null if a migration under `event_triggers = off` may have come first, and the tailer then waits as before.

**Test.** `TestAMigrationOutwaitsAnotherThatDoesNotWaitForIt`, `TestAMigrationThatGoesOnUnnotedCanSwapAKeyAndHoldsUpNoDelivery`, `TestTwoTriggersThatPollForEachOtherDoNotWaitOutTheirMinute` and
`TestAnUnnotedMigrationDoesNotCoverUpAHiddenOne`.

**Cost.** The second migration keeps its own locks for up to a minute, or [for its `lock_timeout`](G34-a-migration-ignored-its-lock-timeout.md), and reads `pg_locks` meanwhile. A migration takes one or two advisory locks for each synced table that it changes.
While an unnoted table waits for its note, the reconciler's attempts can delay a delivery by 20 ms.
