# TR7. Two early checks ended the watch for lost ids

**Found by.** An independent tester of the operator's tools. [The fix of CK8](CK8-reset-all-ended-the-watch-for-lost-ids.md) had caused it.

**How it showed.** After a restore, a queued mutator ran `SET CONSTRAINTS ALL IMMEDIATE` twice. It then changed a new row that had a lost row's id, and was saved.

**Cause.** That statement fires both of a watched mutator's checks. The first sees that it is early, and defers their trigger again. So the second took the moment for the commit. When it found no write since its last run, it ended the watch.

**Fix.** A check that is early changes the value by which the others tell whether anything was written. So those wait again too.

**Test.** `TestAQueuedMutatorThatChecksItsConstraintsEarlyReachesNoNewRow`. Without the fix, 3 of its 25 mutators change the new row.

**Cost.** One random value for each such statement.

**Turned down.** Letting only the latest check live. After `RESET ALL`, only an earlier one may still carry the ids to watch.
