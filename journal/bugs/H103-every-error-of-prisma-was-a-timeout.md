# H103. A late use of a Prisma transaction was taken for a timeout

**How it showed.** A mutator used a Prisma transaction after it had committed, for want of an `await`. It was run again without end, and the client's later writes waited behind it.

**Found by.** A tester of the clients.

**Cause.** The handler took Prisma's code P2028 for a timeout. That is the code of every error of its transactions, and a timeout outside Postgres is never given up.

**Fix** (packages/server/src/failure.ts). Only the two messages about time count: that the transaction has expired, and that it could not be started in time. Any other rejects the write.

**Tests.** packages/server/test/atomicity.test.ts. orm.test.ts lets a real Prisma transaction expire, so it fails if Prisma rewords that message.

**Cost.** None.
