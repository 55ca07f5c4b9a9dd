# N18. A node that ended its repair late handed its clients over

**Found by.** `TestASecondLostSlotAmidARepairLosesNothing`, by chance, and an independent tester of the cluster.

**How it showed.** After a lost slot, a node that was still repairing when another was fresh asked its clients to move.

**Cause.** The judgement of fitness knew nothing of repairs, so their lag looked like the node's own fault.

**Fix** (internal/session/balance/health.go). The follower says when it repairs. The lag that this leaves is not counted
against the node, and the allowance shrinks as it catches up. A node that loses the log or Postgres, or falls further
behind after a repair has ended or failed, still hands over.

**Test.** `TestTheLagOfARepairIsNotUnfitness`.

**Cost.** A node whose repair is slow keeps its clients at the old version, though another node is fresh.
