# RD2. A node that reached only a former primary kept its clients

**Found by.** An independent tester of a cluster under faults.

**How it showed.** After a failover, one node had a stale name, and got the new primary's commits through the log. Once the old primary came back, that node called itself ready, and none of its clients' writes was saved.

**Cause.** Any server's answer counted as reaching Postgres, though the node writes only in the history that it follows.

**Fix.** The watchdog asks each new connection for its history. Another history counts as no Postgres for as long as the node's own is seen to go on committing.

**Test.** `TestAServerOfAnotherHistoryIsOfNoUseToAFreshNode`. In the tester's case the client moves, and its write is saved in 1.4 s.

**Cost.** While a node has yet to follow a restart of Postgres, its watchdog connects twice a second.

**What was rejected.** Counting every other history as lost. A node that ends its repair later than the others would then send its clients away, which was bug N18.
