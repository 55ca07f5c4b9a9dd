# MUT4. A mutator that read its own change and undid it was never saved

**Found by.** An independent tester of writes.

**How it showed.** Beside a trigger for `updated_at`, the write was pending after 199 runs, and so was its client's next one.

**Cause.** The undone version passed for another writer's. The way out, a lock on the table, needed the same values in two runs.

**Fix.** A version says whether it is the mutator's own. If such a one has gone, the next run locks that row before the mutator begins, where no rollback frees it. The table is locked once the same key has spoiled two runs, whatever its values.

**What failed.** Forgetting the read at the rollback is unsafe: the rollback frees the row, and the mutator may still write what it computed from it.

**Tests.** packages/server/test/reads.test.ts.

**Cost.** Such a mutator runs twice, or three times if it had inserted the row.
