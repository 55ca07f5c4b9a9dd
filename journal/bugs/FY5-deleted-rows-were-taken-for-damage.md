# FY5. Deleted rows were taken for damage

**Found by.** An independent tester of the client and its bindings. `21c69ec5` has it too.

**How it showed.** After a logout under one name, the user's next client of another name said in `status.storageError` that its data was damaged.

**Cause.** The logout deletes that name's log and keeps its state, and any state without its rows counted as damage.

**Fix.** Damage is reported only if the state is unreadable, or if changes were read that do not give its rows. We stored no mark of the deletion, which would have been one more record to read and clear.

**Test.** "the next client of another name takes a logout's deleted rows for no damage" in packages/client/test/other-names.test.ts.

**Cost.** If damage leaves a tab no change to read, as when the whole log is gone, the rows are synced anew without a report.
