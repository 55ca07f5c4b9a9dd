# RWC9. Writes to a locked row each had two turns before any later write

**Found by.** An independent tester of the fix for [FUL2](FUL2-a-backlog-drained-slowly.md).

**How it showed.** While 100 users wrote one locked row, another user's write waited for 5 to 6.7 s. The release took 3 s.

**Cause.** A batch kept its place in line after its first attempt had waited 500 ms for the lock, so its second did too before any later write.

**Fix.** Such a batch goes to the back, and the wait is 3 s again. A node now also adds a connection for each stuck attempt at once, while Postgres has room. We had guessed that this was the cause, but by itself it gained nothing.

**Test.** `TestABatchThatHasWaitedForALockGoesBehindLaterOnes`.

**What remains.** Each first attempt keeps a connection for 500 ms, so 100 of them take 16 connections 3 s.
