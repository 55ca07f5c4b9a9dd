# OR1. A mutator that set `transaction_read_only` held up its queue

**Found by.** The developer who followed a lead of an independent tester of clients. The lead itself, `SET TRANSACTION READ ONLY`, works.

**How it showed.** After `SET LOCAL transaction_read_only = on`, the backend answered 503, which a node tries again for ever.

**Cause.** The ledger could not be written at the commit, and a failure of Levada's own statements never counts against the write.

**Fix.** The claim has written in the same transaction, so only the mutator can have made that read-only. The write is rejected.

**Test.** packages/server/test/settings.test.ts.

**Cost.** None. A database that is read-only fails at the claim, and the write still waits.
