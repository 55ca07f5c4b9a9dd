# GA1. A node that came back from staging closed production's tables

**Found by.** An independent tester of the repairs. The first fix of [FZ2](FZ2-a-staging-folder-closed-the-originals-tables.md) had caused it.

**How it showed.** A production node was started once with staging's URL, took a copy there, and exited. With its URL corrected, it closed production's tables for all nodes, in 4 of 4 runs.

**Cause.** The folder recorded where the node had last caught up. But its schema changes earlier, when a copy is taken. So staging's later rules passed for ones that production had lost.

**Fix.** That record is gone. A folder now says only that its address has changed since the node last caught up, and its schema then counts as from elsewhere.

**Test.** `TestAFolderThatComesBackFromStagingClosesNothing`. The tester's scripts for this bug, FZ2, TS2 and TS5 pass. No independent tester has tried this fix.

**Cost.** None beyond FZ2's.
