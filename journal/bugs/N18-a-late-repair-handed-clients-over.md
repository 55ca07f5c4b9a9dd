# N18. A node that ended its repair late handed its clients over

**Found by.** `TestASecondLostSlotAmidARepairLosesNothing`, by chance, and an independent tester of the cluster.

**How it showed.** After a lost slot, a node that was still repairing when another was fresh asked its clients to move.

**Cause.** The judgement of fitness knew nothing of repairs, so their lag looked like the node's own fault.

**Fix** (internal/session/balance/health.go). The lag that a gap in the log leaves is not counted against a node, and the
allowance shrinks as it catches up. The node knows of the gap from its own repair, pauses included, or from a peer that has
crossed it. The allowance ends 20 s after another node is fresh. A node that loses the log or Postgres, or falls further
behind after its repair, hands over at once.

**Tests.** `TestANodeThatLagsForARepairIsNotReadyButKeepsItsClients` and `TestAGapExcusesANodeBeforeItHasMetItButNotForEver`.

**Cost.** A node whose repair is slow or fails keeps its clients at the old version for 20 s, though another node is fresh.

**What failed.** The first fix covered only a try that was under way. A node still handed over before it had met the gap, or
between two tries, and one whose try never ended kept its clients for ever.

**Ready while 25 s behind.** That was seen once after the fix; the cause is from reading. The allowance also kept the node ready, so it took new clients. Its 20 s begin only when another node has repaired and then been fresh for 2 s, which makes about 25.
They also began anew whenever that node lost its freshness for a moment.

The node is now not ready from the moment that another is found fresh, and only keeps its clients. The 20 s begin anew only for a new gap (`TestALateRepairIsTimedFromWhenAnotherNodeCrossedThatGap`).
The cost is that a client which knows only this node cannot connect until the repair ends.
