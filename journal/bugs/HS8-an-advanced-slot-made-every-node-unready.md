# HS8. An advanced slot made every node unready

**Found by.** An independent tester of the cluster.

**How it showed.** With both tailers down, the operator advanced the slot. All nodes answered 503, and blamed a tailer that they did not hear.

**Cause.** The slot's position was taken for a tailer's work.

**Fix** (internal/follow/stall.go). A stalled node reads `levada.confirmed`, which only tailers move.

**Tests.** `TestASlotThatIsAdvancedByHandIsNoSignOfATailer`.

**Cost.** One more question to Postgres at each look of a stalled node that hears no tailer.
