# F8. The lab's audit blamed a right row that was kept across migrations

**Found by.** The review of b9051ec.

**How it showed.** A client was offline while one column was renamed and named back, and another moved to the end. It rightly kept a row whose bytes were unchanged, and the audit said that the row was not Postgres's.

**Cause.** For a row that no commit has touched, the audit takes the cells of the first later migration for the client's. That migration had renamed a column, so its sum lacked a cell.

**Fix.** It takes the first migration under which the row has all the client's columns.

**Test.** `TestTheAuditAcceptsARowKeptAcrossMigrations`, whose last case has the client miss a real change, which is still found.

**What failed.** Making the same exception for a row that a commit has touched hid a real fault in `TestARowThatIsKeptByContentMayRegainAColumn`, so that branch is as it was.

**Cost.** None.

**Checked independently,** by reading and by running the audit's tests. The search for a migration passes only over those under which the row lacks one of the client's columns, where the sum could never have matched. It stops at any other change.
The planted case `missed` is found.
