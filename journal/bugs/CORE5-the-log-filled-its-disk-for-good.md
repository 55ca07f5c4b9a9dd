# CORE5. The log's servers filled their disks for good

**Found by.** An independent tester of the core.

**How it showed.** With disks of just `--log-mib`, all three servers filled up at once and turned JetStream off. The slot was never confirmed again.

**Cause.** JetStream frees only whole files, and keeps Raft's log beside them. A server then waited for room that only JetStream could have made.

**Fix.** The stream's bound is 48 MiB below `--log-mib`, or two thirds of it if that is more. A server whose disk is full all the same deletes the older half of the stream's files, and starts again.

**Tests.** `TestTheLogsFolderStaysWithinItsBound` and `TestAServerThatHasFilledItsDiskDropsItsOldestBatchesAndGoesOn`.

**Cost.** The log reaches 48 MiB less far back. If something else has filled the disk, the server loses most of its history, so a node that is far behind may need a new copy.
