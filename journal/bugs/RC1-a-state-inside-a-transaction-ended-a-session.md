# RC1. A state inside a transaction ended a valid session

**Found by.** An independent tester of rules on a cluster.

**How it showed.** One transaction added a column to the session rule's table, deleted its 700,000 rows and inserted them again. A user who had a session at every commit
was told that it had ended, with empty queries and a forbidden room.

**Cause.** A view that keeps too many changes waiting is hydrated again at the latest tick, even inside a transaction. Rows reach a client only at a whole tick. But the session and the rooms
refused by a gate's latest fact, whatever its tick. A client that arrived or entered a room during such a transaction was refused in the same way, with no restart.

**Fix** (internal/engine/registry/span.go). Both refuse only by a fact that `FactIsCommitted`, and wait until then. The only other reader of a fact chooses a query's views, whose rows already wait for a whole tick.

**Tests.** `TestAStateInsideATransactionEndsNoSession` and `TestARemovalThatIsNeverCommittedForbidsNoRoom`.

**Cost.** A user who really has no session, and arrives during such a transaction, is told so at its end. That user gets no row meanwhile.
