# TP10. Valid writes were rejected in the first steps of a restore (partly fixed)

**Found by.** An independent tester of restores.

**How it showed.** `pg_restore --clean` of one schema waited for a reader, after it had dropped a trigger that fills a `NOT NULL` column. 31 of 42 writes were rejected. So were writes between the `DROP` and the `ATTACH` of a restored partition. A write that did not need the trigger was saved without it.

**Cause.** [OP7's fix](OP7-rejected-by-a-half-restored-table.md) took a missing key for the first sign of a restore. Foreign keys, triggers and indexes go sooner, and a partition's restore leaves its table's key alone.

**Fix.** No write is rejected while `pg_restore` is connected ([1460](../1460-the-first-steps-of-a-restore.md)).

**Tests.** `TestWritesWaitFromTheFirstStepOfARestore`, and for the opposite `TestAMigrationThatLooksLikeADumpHoldsUpNoWrite`.

**Cost.** Each rejection reads the list of sessions. During a restore of tables that are not synced, a refused write holds up its client.

**What failed.** After [the first attempt](FI1-a-session-was-taken-for-a-restore.md), a second held all writes for a session named `pg_restore` or `psql` that had a dump's settings and had dropped a part of a written table.
That too guessed from names and settings. It held writes after a mere `DROP INDEX`, which `TestUpkeepNeverNeedsResume` showed, and is undone.

**What is left.** Only rejections wait, and only for `pg_restore`, which is known by its name. `TestWritesWaitFromTheFirstStepOfAnyRestore` is expected to fail.

Without the event triggers, a restored partition also breaks the seal only at the tailer's next look. A write that is committed before then can end as `unknown`, which the test allows. The test of that case failed once in 29 runs before it allowed this. The output was not kept, so that cause is our reading of the code.

A rejection could also be recorded just after `pg_restore` had left, which showed once in 20 runs. Without the event triggers, each rejection now looks for a restored partition itself,
in the tables that have lost one (`TestNoWriteIsRejectedBetweenAPartitionsRestoreAndTheNextLook`).
