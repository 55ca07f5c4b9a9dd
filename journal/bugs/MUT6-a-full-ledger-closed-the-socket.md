# MUT6. A queue with many results kept closing its own socket

**Found by.** An independent tester of writes.

**How it showed.** 3,000 mutators with results of 1,000 characters: 1,369 were settled after 40 s, over 15 sockets.

**Cause.** Only a write could acknowledge results, and one that found the ledger full ended the socket.

**Fix.** That write waits, and clients acknowledge in a `got`. See [3200](../3200-only-the-app-rejects-a-mutator.md).

**Tests.** `TestAWriteWaitsOnItsSocketForRoomInTheLedger`, `TestAResultIsAcknowledgedWhileLaterWritesMayWaitForItsRoom`, packages/client/test/ids.test.ts, whose case now expects one socket, as does `TestEveryIDOfALongQueueOfLargeWritesIsReported`. A case of full.test.ts waited for that socket to close, and now waits for the writes.

**Cost.** A client of f8299e67 loses its socket up to 4 s later than it did, and only among its last 256 writes.
