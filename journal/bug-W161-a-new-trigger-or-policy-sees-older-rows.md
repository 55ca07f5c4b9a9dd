# W161. A trigger or policy that is made during a mutator's run sees the rows of before its migration (open)

**How it shows.** One migration fills a table that was there before, and adds a trigger or a policy that reads it to another table. A mutator whose snapshot is older then uses that other table. The trigger or policy applies at once, and sees none of the new rows.
The write is saved with what follows from that, or wrongly rejected. Any transaction at `REPEATABLE READ` has this fault.

**Found by.** The developer who fixed H61.

**Cause.** The check of H61 looks for rows of the catalogue that the snapshot sees and that have since been replaced. A new row of `pg_trigger` or `pg_policy` replaces none, and the snapshot cannot see it.
A table's first trigger, and `ENABLE ROW LEVEL SECURITY`, do change the table's own row, and are noticed.

**Why it is open.** No fix was built. `ALTER POLICY` could be noticed by its replaced row. For a new trigger or policy, the check would need a look at the catalogue from outside its snapshot, such as a second connection's, for each mutator.

**To avoid it,** fill the table in an earlier migration.

**Test.** `packages/server/test/w161.known.ts`.
