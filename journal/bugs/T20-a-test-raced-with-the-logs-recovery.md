# T20. A test raced with the recovery of the log

**Found by.** A run of the project's own tests.

**How it showed.** `TestLogThatLosesServersOrDisksCostsOnlyTime` failed once, with "the node with the old disk did not take a checkpoint". Every client had the right rows.

**Cause.** The test wipes the log and restarts the node whose tailer has the lost batches in memory, so that a second node cannot catch up without a checkpoint. But a tailer stores those batches again as soon as the new stream exists.
In that run the stream was made 0.2 s after the log's restart, while the node was still draining, and the second node rightly caught up from it. The race was always there. The two seconds that [P40](P40-a-drain-right-after-a-peers-start.md) added to a last node's drain made it likely.

**Fix.** The test wipes the log once more after that node has stopped. It has the same faults and assertions as before, and one more wipe.

**Cost.** None.

**Review.** The test was at fault: a node that finds what it has missed in the log needs no checkpoint. The first wipe still happens under load, with the tailer alive, and clients must still become current after it. The assertions are the same.
