# W161. A trigger or policy that was made during a mutator's run saw the rows of before its migration (narrowed)

**How it showed.** One migration filled a table that was there before, and added a trigger or a policy that reads it to another table. A mutator whose snapshot was older then used that other table. The trigger or policy applied at once, and saw none of the new rows.
The write was saved with what followed from that, or wrongly rejected. Any transaction at `REPEATABLE READ` has this fault.

**Found by.** The developer who fixed H61.

**Cause.** The check of H61 looks for rows of the catalogue that the snapshot sees and that have since been replaced. A new row of `pg_trigger` or `pg_policy` replaces none, and the snapshot cannot see it.

**Fix** (`attachments` in packages/server/src/rewrites.ts). Postgres counts the entries that a transaction takes from an index, whether or not its snapshot sees their rows. For each table that the mutator has locked, the check scans the index of each catalogue,
and compares that count with the rows that it saw and that are still current. A difference repeats the run. It proves nothing, since the entry of a dropped trigger counts until it is dead to every transaction, so it shares the bound of H161.
After an error the snapshot is gone, and the check by `xmin` now covers both catalogues.

**What failed.** A second cursor `WITH HOLD`, planned with `enable_seqscan` off, was built. When one cursor had been stored and the other then failed, the first outlived the rollback, and the next run could not declare it.
The one query is now planned with `random_page_cost` at 0. A second connection for the check was not built, since mutators that each wait for one would exhaust the pool.

**Test.** packages/server/test/attachments.test.ts.

**Cost.** No more round trips. With the fixes of W160 and W163, a trivial mutator takes about 9 ms where it took 7, and 3 to 4 ms longer with 2,000 tables. After a trigger or policy is dropped, the mutators of its table run twice, or up to four times if each run uses other tables. That lasts as long as an older transaction is open, and about 20 s without one, since Levada's slot keeps the old entry too.
A mutator that Postgres refuses runs twice if any trigger or policy is newer than the oldest open transaction.

**What is left** (packages/server/test/w161.known.ts). A rollback to a savepoint gives up the lock by which the table is found. With `track_counts` off there are no counts. A run that has used up its repeats is [W160](W160-a-function-replaced-during-the-last-run.md).
