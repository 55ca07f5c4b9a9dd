# H431. After a trigger was dropped, a mutator ran dozens of times

**How it showed.** After a migration that dropped and made a trigger, a mutator that also inserted into a hash-partitioned table ran up to 130 times, and locked the app's tables. That lasted 20 s, or as long as an older snapshot was open. No release had this.

**Found by.** A tester of the fixes of [W160](W160-a-function-replaced-during-the-last-run.md) and W161, which caused it together.

**Cause.** The dropped trigger's entry in the index is reported in every run. Nothing was excused in a run that had used a further table, and a random key led each run to a further partition.

**Fix** (packages/server/src/rewrites.ts). A partition counts as its root. Changes of unproven use repeat a run at most three times in all, so they alone never lead to locks on tables.

**Test.** packages/server/test/attachments.test.ts.

**Cost.** W160 is a little wider: it also covers another partition of a table that an earlier run used, and any table after three repeats.
