# UPG2. A mutator with a snapshot saved a label that had just passed on

**Found by.** An independent tester of releases.

**How it showed.** At `repeatable read`, a mutator waited for another service while a migration renamed `closed` to `done` and added a new `closed`. It then saved the new label, while `levada status` still asked.

**Cause.** The check at the commit read the open questions in the mutator's snapshot. Postgres reads a label by its latest catalog, and `ALTER TYPE` locks no table.

**Fix.** With a snapshot, the check also looks for rows of `pg_enum` that a later commit has replaced. If a table that the mutator has used has that enum, the mutator runs again, and then sees the question.

**What failed.** The first try read `xmax` from the tables' notes. Those rows are also locked, so their `xmax` can be a multixact.

**Tests.** `renamed.test.ts`: "a mutator waits if a label passes on while it runs".

**Cost.** One scan of `pg_enum` for each mutator above `read committed`.
