# FX1. A stale sample moved a sequence too far

**Found by.** An independent tester of the attempt to fix FV1, which caused it. No release had it.

**How it showed.** After 9,990 invoices, the default got a new sequence, or the sequence was restarted. A restore or `levada resume` moved it to 9990, and 36 of the next 50 inserts failed.

**Cause.** The node went on sampling the former sequence, and sampled only after an insert.

**Fix.** [The attempt](../1741-sampling-computed-keys.md) is undone. No test is left, since no such sample is.
