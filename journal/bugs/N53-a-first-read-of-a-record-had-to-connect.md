# N53. A node's first read of a record had to connect

**Found by.** `TestRandomBulkJobs…`, by chance ([1201](../1201-room-for-tests-with-timeouts.md)). The test was then given three chances.

**How it showed.** A returning device was asked for its keys although it had a record.

**Cause,** by reading. A read waits 0.5 s, which had to cover a new connection whenever the pool had no idle one. Reads are rare until another node dies, so that was the usual case when it mattered.

**Fix** (internal/session/record). One of the three connections belongs to reads, and is kept open from the start.

**Tests.** `TestTheFirstReadFindsAConnectionOpen`, which looks at the new pool and so cannot run on the old code. `TestResumeOnAnotherNodeWhateverBecameOfTheRecord` demands a first read again.

**Cost.** An idle node holds one more connection. Its most is unchanged.

**What failed.** We also gave `TestRandomBulkJobs…` its single device back. One of six runs failed as before, on three cores that about twenty tests shared. So connecting was not the only cause.
We then blamed a slow read, which was wrong too. Counting showed that no record was missed in 72 resumes, and that half of them offered none.
Once random jobs have changed most of its keys, a device rightly sends its rows' hashes, which is shorter. How many change depends on how the sessions interleave, and three devices with one query all choose alike.

So the test has one device again. It must resume by its record after the first large transaction, which changes no key. In the two rounds without a fault, no node may ask it for its keys. That passed 21 of 21 runs on an overloaded machine.
