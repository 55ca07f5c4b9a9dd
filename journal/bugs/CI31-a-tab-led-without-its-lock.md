# CI31. A tab led without its lock

**Found by** 7,000 seeded runs of `faulty-disk.test.ts`, which we ran to try the fix of [CI30](CI30-a-write-waited-for-a-queue-that-no-tab-sent.md). Two failed.

**How it showed.** Two tabs said that they led, and one of them stayed `connecting`. Both traces end with a page that loads, and another that takes the lead.

**Cause.** A tab heard that its lock had been stolen before it heard of the grant. It did not lead yet, so it ignored the theft, and the late grant then made it a leader.
This showed with the tests' Web Locks. We have not seen a browser deliver the two in that order.

**Fix.** A tab that is granted a lock which it has already lost gets back in line.

**Test.** `stolen-lead.test.ts`, which has two leaders without the fix.

**Cost.** 20 bytes of the bundle.
