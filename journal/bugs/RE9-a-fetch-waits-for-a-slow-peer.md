# RE9. A fetch waits for a slow peer (partly open)

**Found by.** An independent tester of the core.

**How it showed.** A new node's source had 150 KB/s. After 75 s the node had 10 MiB and was not ready, though another peer was well. The other nodes served their clients.

**Cause.** A fetch leaves a peer only after 15 s of silence, and never asked a second peer for a run that one had begun.

**Fix.** A peer that has had nothing to give for a second is asked for a run that one other is giving. Each writes its own file, and the first whole one gets the run's name. That holds for the source beside a slow helper too. Every helper is called once the fetch has lasted a second.

**Cost.** The last runs of a long fetch may be sent and written twice, in part. The peer that loses logs that its checkpoint was cut short.

**What stays open.** A checkpoint is the source's version. So the fetch still waits for the runs that no helper has: the newest, or all if the peers made their own first copies. To leave the source would take racing two whole checkpoints, on twice the disk. We did not build that.

**Tests.** `TestAnIdlePeerTakesOverTheRunOfASlowOne`. `TestAFetchLeavesASlowSourceWhoseRunsNoOtherPeerHas` is expected to fail.
