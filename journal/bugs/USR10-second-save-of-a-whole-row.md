# USR10. The second offline save of a whole row was forbidden

**Found by.** An independent tester who built an app for field service from the manual.

**How it showed.** One user saved `{ ...job, done: true }` twice while offline. The first save made a trigger move `updated_at`, and the second was rejected for writing that column. No retry could save it.

**Cause.** An update may repeat a column that the user cannot write, but the node compared the value with the row as it was by then.

**Fix.** Both clients name the columns that repeat what they have synced, in the operation's `same`. The node does not compare those, and never sets them. Leaving such columns out on the device was not taken: it does not know which are writable, and a writable one must still replace another user's value.

**Tests.** packages/client/test/whole-row.test.ts, `TestAWriteNamesTheColumnsThatRepeatWhatWasSynced` in client/core, and three of `verbCases` in internal/write/permit_test.go.

**Cost.** A whole row's write repeats its columns' names once more. A copy of the row that the app has kept past a later sync is still refused, since the device cannot tell its old value from an edit.
