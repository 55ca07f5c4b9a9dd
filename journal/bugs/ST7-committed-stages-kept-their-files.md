# ST7. Commits of 300 KB each kept a file open for a minute

**Found by.** An independent tester of a node's storage.

**How it showed.** With a limit of 1,024 files, 350 clients and 20 such commits a second, the node ran out of files within 30 s.

**Cause.** The log kept the file of each streamed transaction for a minute after its commit, however many there were.

**Fix.** Those files went with the streaming of open transactions, which was taken out for PG1. In the tester's case, open files then went from 372 to 374.

**Test.** `TestLargeCommitsLeaveNoFilesOpen`.

**Cost.** None beyond that of PG1's fix.
