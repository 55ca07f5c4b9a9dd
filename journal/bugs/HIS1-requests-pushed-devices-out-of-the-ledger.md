# HIS1. A user's retries by HTTP cost that user's devices their writes

**Found by.** Independent testers of histories and of public reports (as PUB7).

**How it showed.** During a stall, a script repeated 32 writes as the manual says. They left 1,024 rows in the ledger, and the device's row was evicted. Its writes stayed pending, and after a reconnect one was lost.

**Cause.** A request that ended without its outcome dropped its client, so each repeat began another. Those shared one bound with devices. A group was not told that its row had been deleted.

**Fix.** A write outlasts its request, and gives its client back. The clients of requests have their own bound and horizon. A group whose row is deleted is closed, once it has been sent all that the row had. The same 32 keys now leave 32 rows ([3182](../3182-a-write-is-its-key.md)).

**Tests.** `TestAPlainWriteOutlastsItsCallerAndAnswersWithItsRowsOwnID`, `TestRequestsCostADeviceNeitherItsRowNorItsFirstWrite`, `TestAClientWhoseLedgerRowGoesIsToldAfterAllThatTheRowHad`.

**Cost.** A user may have twice as many rows in the ledger.
