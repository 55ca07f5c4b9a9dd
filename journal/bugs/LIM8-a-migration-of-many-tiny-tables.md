# LIM8. A migration of many tiny tables held up all commits

**Found by.** An independent tester of the limits.

**How it showed.** One transaction converted a column in each of 400 tables. A user of another table waited for 10 s, and the node took 42 s of processor time.

**Cause.** Each table made two schemas: one in the migration, and one in the commit that ended its backfill. For each schema the node wrote all tables to its disk, and opened a reader for each former table, which in turn cost something for each.

**Fix.** The backfills that end in one round end in one commit. A commit's schemas are noted once, at its end, and one reader serves all former tables. The wait is now 1.8 s, and the processor time 5.7 s.

**Test.** `TestTheBackfillsOfManyTinyTablesEndInFewCommits` counts those commits. The two other changes have only the measurement.

**Cost.** A table stays hidden until the others have had their chunk of that round.

**What remains.** A transaction that alternates migrations and rows still makes a schema for each, and each costs about 10 µs for every table.
