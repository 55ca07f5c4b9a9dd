# T40. A tailer took an idle connection for a silent one

**How it showed.** On a busy machine a tailer gave up the slot with "a connection to Postgres has gone silent", though nothing had been dropped. The next tailer went on in the same epoch, so sync only paused. Any test of `internal/upstream` that follows the stream for some seconds could fail for it.

**Found by.** A run of whole packages on an overloaded machine, in which `TestAUniqueIndexServesAsTheKey` failed once. That output was lost. With five to eight copies of the test on one core, it failed in this way both on the newest code and on the last release, 5deba89b.

**Cause.** A connection counted as silent if a read of its socket had waited for 2.5 s while Postgres called it idle. But when a write takes over 15 ms, pgconn starts to read in the background. If the answer comes before the writer runs again, that reader begins one more read, which waits until the next statement. The reconciler asks nothing for 5 s at a time. So one badly timed pause of 15 ms was enough.

**Fix.** What is timed is the reads and writes of the connection's user, above pgconn's background reader. Writes count too: one that was stuck had been noticed only through that background read.

**Tests.** `TestAnIdleConnectionIsNotSilentAfterASlowWrite` fails without the fix. `TestATailEndsWhenAWriteNeverDoes` guards the stuck write.

**Cost.** None.

## The other failure of that run

`TestHundredNodesStartAtOnceWithOneCopyFromPostgres` fails with "2 copies from Postgres and 98 checkpoints" when five copies of it, so 500 nodes, share two cores. The last release does the same, and nothing was changed.
A node polls for offers before the first copy is on offer. Its check of the epoch and its connection for the copy lock then take 9 to 14 s, by when the first node has let the lock go (`copyLockLinger`, 10 s). The second copy is right, and only costs Postgres work.
