# D40. A Go program wrote NULL over a column that it could not see

**Found by.** An independent reader of the manual's promises.

**How it showed.** A program read a row, and saved it with each column's `Get`. A salary that a rule hid, a column that the query had not selected, and one that was newer than the row all became NULL.

**Cause.** `Get` gave nil for those, as for NULL.

**Fix.** It gives `Absent` whenever `Has` is false, and a write leaves that out. In TypeScript such a field is already missing or `undefined`, which a write leaves out.

**Test.** `TestAGoProgramWritesBackNoColumnThatItsRowLacks`.

**Cost.** A program that compares `Get` with nil to find a hidden column must use `Has`.
