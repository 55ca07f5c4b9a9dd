# RE9. A fetch waits for a slow peer

**Found by.** An independent tester of the core.

**How it showed.** A new node's source had 150 KB/s. After 75 s the node had 10 MiB and was not ready, though another peer was well. The other nodes served their clients.

**Cause.** A fetch leaves a peer only after 15 s of silence, and never asked a second peer for a run that one had begun.

**Fix.** A peer that has had nothing to give for a second is asked for a run that one other is giving. Each writes its own file, and the first whole one gets the run's name. That holds for the source beside a slow helper too. Every helper is called once the fetch has lasted a second.

**Cost.** The last runs of a long fetch may be sent and written twice, in part. The peer that loses logs that its checkpoint was cut short.

**The runs that only the source has.** A checkpoint is the source's version, so no helper has its newest runs, nor any if the peers made their own first copies. A helper that has had nothing to give for a second therefore fetches its own checkpoint into the same folder, without the runs that have come. The first whole one is opened, and the other's files are deleted.
Each second, the rival is dropped unless the two rates so far say that it needs under half the source's time. So beside a source that is well it wastes one second of transfer, and the disk never has much over one and a half copies.

We also weighed leaving any source that is below some rate. That needs a number which is right for every link, and throws away what has come when it is the receiver that is slow.

**Tests.** `TestAnIdlePeerTakesOverTheRunOfASlowOne`, `TestAFetchLeavesASlowSourceWhoseRunsNoOtherPeerHas` and `TestASlowOrRefusedRivalLeavesTheFetchToItsSource`.
