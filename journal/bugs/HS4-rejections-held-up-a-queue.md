# HS4. A few hundred rejected writes held up a device's queue for minutes

**Found by.** An independent tester of histories.

**How it showed.** Offline, a user made 600 updates of a row that was deleted meanwhile. 203 of them were still pending 35 s after the device came back.

**Cause.** A write that waits in a node's queue carries the acknowledgement from when it was sent, which is up to 256 writes old. The queue added what later writes had acknowledged, but only to the ticket of a batch.
A write that ran alone, as every rejected one does, got a new ticket without that. So the ledger's row kept some 200 rejections, and the user's quota of log was charged for all of them at each write.

**Fix** (internal/write/queue.go). One function makes both kinds of ticket, from the latest acknowledgement.

**Tests.** `TestAWriteThatRunsAloneDropsTheRejectionsThatLaterWritesAcknowledge`.

**Cost.** None.
