# H160. A mutator whose deferred trigger created a table was never saved

**How it showed.** A deferred trigger made a partition for each new tenant. The mutator that inserted a tenant had run 178 times after 40 s, and its device's later writes waited behind it.

**Found by.** A tester of the mutators. H61's fix caused it.

**Cause.** The check inside `COMMIT` has a snapshot from before the deferred triggers, but reads the locks after them. So the transaction's own new table was locked and unknown to the snapshot, like one that a migration has swapped in.

**Fix.** A transaction has an `ACCESS EXCLUSIVE` lock on whatever it creates. Such a lock no longer proves a use, so the repeats for it are bounded (H161). A table that a migration has swapped in, and on which the mutator takes that lock itself, is still found by its counts of scans.

**Test.** The last two cases of `packages/server/test/redefinitions.test.ts`.

**Cost.** Such a mutator runs twice, or three times if the new name differs in each run.
