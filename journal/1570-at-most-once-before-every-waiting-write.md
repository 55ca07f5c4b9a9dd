# 1570. At most once comes before saving every write that waited

Replaced by [2020](2020-postgres-holds-a-write-inside-its-claim.md).

**The problem.** After a restore that leaves a table, clients [send their writes again under a doubt](1510-run-a-doubted-write-again.md). That applied a write twice if a trigger wrote such a table
([CK7](bugs/CK7-a-trigger-writes-twice-after-a-restore.md)), or if an earlier release ignored the doubt ([CK6](bugs/CK6-an-earlier-release-ignores-a-doubt.md)).

**The choice.** A doubted write is applied only if it is shown to use no table that may have it. Whoever cannot show that reports `unknown`.

- *Nodes.* The write has both operations and a mutator, of which one is a filler. Every release rejects that, unless it has read the doubt and removed the filler.
- *Tabs.* While it has doubted writes, the stored state looks like a queue that has lost its client id. Every release gives up such a queue's sent writes.
- *Triggers.* If the database has code that a row operation can run, every table that stayed counts. If it has none, only those count that clients write.

**The price.** A write that only waited, and whose trigger or rule uses such a table, ends as `unknown` again ([CK9](bugs/CK9-a-waiting-write-to-a-table-that-the-dump-lacks.md)).
With the scenes as they were, where each write's trigger fills a table that the dump lacks, that hit 3 of 2,368 writes in `dumps` (seed 1470154) and 137 more of 4,032 in `lacking` (seed 1470170).

**Options that were weighed, and not built.**

- *A flag in the `welcome`.* Each client would need a way to give up writes that it may have sent to another node. The filler needs no state.
- *Wrap the write in another.* A write of the greatest size or depth would no longer fit, and the gateway's count of operations would need another case.
- *A node tells a socket, as it closes, which writes it never committed.* That is a real proof, but only for a write that no other socket had, and a node that dies gives none. It would narrow CK9, and not close it.
- *Judge by the ages of the rows in the tables that stayed.* A deletion leaves no row, and the app's own writes leave others.
