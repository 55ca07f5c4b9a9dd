# CI64: one stalled lock halved the groups of writes several times

**Found by** CI, once: `TestASlowPostgresIsNotGivenMoreAndSmallerTransactions` had 189 transactions for 1,000 writes. Its bound is 100, and 72 further runs had 39 to 51.

**Cause.** A shared transaction that times out on a lock halves the size of later groups. A stopped backend can hold a lock that all others need, as to extend a table. Each group that waited then halved
the size again, and so did each of its reruns. Three take it to four, and below that writes go alone. The failed run had no log of its groups. In 350 more, the worst had three such timeouts within 40 ms, then groups of ten, and 56 transactions.

**Fix.** A group halves the size under which it was formed, so groups of one age count once. The test's bound and load are unchanged.

**Test.** `TestGroupsThatFailTogetherHalveTheNextOnesOnce`.

**Cost.** Groups that do lock the same rows in different orders now shrink once for each generation, and not for each failure.
