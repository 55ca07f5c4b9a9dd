# MUT1. Mutators that had never run were rejected

**Found by.** An independent tester of writes.

**How it showed.** 25 of 1,000 writes with results of 8 KB were rejected, with a message that blamed the backend for not claiming them.

**Cause.** The claim had failed because the ledger was full of results. The node tells that from a forgotten claim by storing a rejection, which should fail for the same reason. It did so with a newer ticket, which acknowledged those results.

**Fix.** The answer is judged by the ticket that was sent. `@levada/server` also says that its claim was declined, and the node then only asks the ledger why. See [3200](../3200-only-the-app-rejects-a-mutator.md).

**Tests.** `TestAClaimThatFailedBeforeAnAcknowledgementRejectsNothing`, `TestAClaimThatWasDeclinedForAPassingReasonIsMadeAgain`, packages/server/test/verdicts.test.ts.

**Cost.** None.
