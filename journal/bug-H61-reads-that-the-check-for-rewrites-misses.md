# H61. Some reads of a mutator can still see a migrated table as empty (open)

**How it shows.** As H1 did: a migration commits after the mutator's snapshot, the mutator sees no rows, and its write is saved. It takes one of these:

- A deferred trigger is the first to read the rewritten table, and raises no error. It runs inside `COMMIT`, after the check.
- The read is rolled back to a savepoint, and the table that took the old one's name is partitioned. No lock is left, and only the partitions have counts of scans.
- The migration fills a table that was there before, and points a view at it. Nothing of that table has changed in the catalogue.

**Found by.** The developers who fixed H1 and H30.

**What was done.** The fix of H30 closed the other reads that were rolled back. No fix of these three has been built.

**What is left to try.** `SET CONSTRAINTS ALL IMMEDIATE` before the check changes what a trigger does that relies on deferred keys or triggers. Doing it in a savepoint that is rolled back runs each trigger twice, and lets a waiting migration in just before `COMMIT`.
A deferred trigger of Levada's own could make the check last. For the second case, the check could follow `pg_partition_ancestors`, as it does before a rejection. For the third, it could compare each locked view's rule with the snapshot's.

**Test.** `packages/server/test/h61.known.ts`.
