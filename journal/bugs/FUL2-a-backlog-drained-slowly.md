# FUL2. A backlog of writes drained at a third of the possible rate

**Found by.** An independent tester of the full size.

**How it showed.** After 40 s without logins, six nodes took 40 to 66 s to save their backlog on a Postgres of one core, and fell seconds behind. With two connections each it took 14 s.

**Cause.** Groups overran their 50 ms on cold connections, and their members went alone on all 16 connections of each node. With 90 processes on a core, no group could pass again.

**Fix.** A node opens further connections only while Postgres has room or the others are stuck. Writes wait in one line by age, and a group that overruns runs again with more time ([3341](../3341-fewer-connections-for-a-busy-postgres.md)). The same case takes 19 s on a machine where it took 59 s.

**Tests.** `TestASlowPostgresIsNotGivenMoreAndSmallerTransactions`, `TestWritesFromAnOutageAreSavedInLargeTransactionsAndTheOldestFirst`, and the lab's fault `write-outage`.

**Cost.** A burst on an idle Postgres gains a connection only every 20 ms. In a backlog, a shared transaction may last 2 s.

**What failed.** A longer deadline alone gained nothing, and a width that followed the node's own processes kept opening cold connections.
