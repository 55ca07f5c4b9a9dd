# U41. DDL that a superuser hides from the event triggers

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** After `ALTER EVENT TRIGGER ... DISABLE`, a migration and `ENABLE ALWAYS`, the epoch went on, and a partition that had been loaded unlogged lacked its rows for ever. `SET event_triggers = off`,
from Postgres 17, does the same. Other migrations were found by the comparison of every five seconds, and the versions until then had the old rows.

**Cause.** With the triggers installed, nothing else was looked at before a delivery.

**Fix, of the first half.** An epoch's footing has the transactions that enabled the triggers, so the epoch ends once a tailer sees that they have been off.

**Test.** `TestAnEventTriggerThatWasOffForAMomentEndsTheEpoch`.

**Cost.** None.

**Fix, of the second half.** The setting leaves no trace, in the catalog or in the stream. So from Postgres 17, which has it, the tailer [looks before each delivery](../0320-vouching-for-commits.md) beside the triggers. Those still
note ordinary migrations exactly, and still keep the app's updates working after a dropped key. Three things had to follow:

- A trigger's note of a later migration would take in a hidden one, and call itself exact. So each note has a cheap mark of its table, and a transaction's first DDL compares the marks before it can cover anything up.
  A table that differs gets a late note, which joins the commits since the last look into one version. So does a table that a look has found changed, even if a trigger's note comes first.
- An unlogged load leaves only a new file, as `VACUUM FULL` does, and can share its transaction with any other command. So a new file of a partition has its table backfilled, unless a trigger saw that very file being rewritten.
- `levada apply` waits for an open migration before it takes the lock that every delivery needs.

**Test.** Those in `internal/upstream/untriggered_test.go`. Three others expect that backfill, or a note after a `TRUNCATE`, when they are run on Postgres 17.

**Cost,** from Postgres 17. Commits arrive about 3 ms later, and after a migration they wait for one comparison of every synced table. A partition that is truncated, clustered or vacuumed in full hides its table until that is backfilled.
A crash before a tailer has seen that starts a new epoch. Looking on earlier versions too would have been one mechanism less, but would have cost them all this for nothing.

**What was left ([U52](U52-hidden-migration-inside-an-open-one.md), since fixed by a check that replaces the marks and the reading of locks below).** If a hidden migration begins and commits inside a visible one's transaction, and that alters the same table and commits before the next look, the versions between the two commits have the old rows. The later ones are right.
The visible command may replace every row of the catalog that the hidden one wrote, so only a comparison before it can tell. One before every command would cost each a pass over all synced tables, and still miss what begins after it.
Only waiting for a look after every command would be safe, which takes a quarter of a second each, and gives up the exact notes whenever no tailer runs. The test is now `TestAHiddenMigrationInsideAnOpenOneIsToldApart`.

## What a review found

The second half had made three things worse for apps that never turn the triggers off. The tests are in `internal/upstream/ordinary_test.go`.

- **U60. All sync stalled behind one migration** that began right after a `VACUUM FULL` of its table. The new file called for a late note, and that holds up deliveries until it is committed.
  Now a change that cannot have touched rows, such as a plain table's new file or a `GRANT`, is never late, and a look passes over it if the note's row is locked (`levada.migrated`). For any other, the migration's trigger
  waits up to 5 s for a tailer to note it first. Deliveries still wait if no tailer can.
- **A crash after a `TRUNCATE` of any table started an epoch.** The same rule ends that, except for partitions.
- **Retyping a column of a partitioned table hid the whole table.** A fourth trigger, on `table_rewrite`, now records which files it saw being replaced. It runs under the table's lock, so no hidden load can lie between.

Three wrong answers were left, and are mended too:

- A migration that queued for the lock of a hidden one covered it up, which was U52 as first shown. Now a command notes at its start which tables others have locked, and its note of such a table is exact only after a tailer's next look.
- A migration that began with `LOCK TABLE` covered up a hidden one, since the lock was taken for a sign of its own `TRUNCATE`.
- **U61.** On Postgres 15 and 16, versions had the old rows for up to 250 ms after `ALTER EVENT TRIGGER ... DISABLE` and a migration. Now a commit is delivered only once a snapshot that shows it also shows the triggers as they were.
  That costs one small query at most every 2 ms, so commits arrive up to that and a round trip later. The test is `TestNoVersionFollowsAMigrationForWhichTheEventTriggerWasDisabled`.

## What a second review found

Those repairs could harm the app's own migrations, from Postgres 17. The tests are in `internal/upstream/ordinary_test.go`.

- **U71. A migration failed by its `statement_timeout`** or `transaction_timeout` while it waited for a tailer's look. It now waits for at most half of either.
- **U72. While no tailer ran, migrations of two tables waited for each other** without limit, if both tables had an unnoted change, as from a partition's `TRUNCATE`. Each needed the lock of `levada.vouched`.
  The second now tries for that lock within the same bound, and then leaves its table unnoted, so that it is backfilled.
- **U73. A restore in one transaction took quadratic time,** since each `ALTER` read all of `pg_locks`: 1,500 tables took 14 s and not 2. Only a transaction's first 200 such commands do so now.
  For the later ones, a hidden migration that they queue behind is a case of U52.

An upgrade from the last release gave the same functions and tables as a new installation, with the fourth trigger. A role that is no superuser ran 320 statements on synced tables under short timeouts, with and without a tailer, and none failed.
