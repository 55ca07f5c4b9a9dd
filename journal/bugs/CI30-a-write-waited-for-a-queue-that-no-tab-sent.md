# CI30. A write waited in memory for a queue that no tab sent

**Found by** a run of CI on a loaded machine, in seed 6 of `faulty-disk.test.ts` with three tabs.

**How it showed.** A tab was online and in memory, and its five writes stayed pending for the whole minute after the disk worked again. The same seed then passed 150 times, since the node's timing changes the later steps.

**Cause.** The product was wrong. A leader on a full device keeps new writes in memory while it drains the queue, and then leaves the group. If other tabs have queued more meanwhile, its writes go on waiting for those.
Those tabs can close, or go on in memory too. Nobody then sends the queue until another page loads, so the writes had no outcome, and were lost with their tab.

**Fix.** A tab that waits like this asks each second whether the leader's lock is free. If it is, the writes are rejected as `storage`, as its new ones already were. They have never been stored or sent.

**Test.** "a write waits in memory for another tab's queue" in `drain.test.ts`. With the other tab closed it hung before the fix. With that tab alive the write is still saved, in order.
The tests' second, simpler copy of Web Locks is gone.

**Cost.** If the only other tab is reloading or frozen at that moment, a write is rejected that could have waited.

**What failed.** Rejecting whenever a tab leaves behind a queue needs no lock, but would reject writes that are saved a moment later. It was not built.
