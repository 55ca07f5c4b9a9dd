# 1600. No note waits for the commit (undone)

**Problem.** A transaction that added partitions wrote one note for all of them, from a deferred trigger. But a transaction may turn read-only at any time, and cannot turn back, so its commit failed ([FO5](bugs/FO5-a-read-only-migration-could-not-commit.md)).

| option | 180 partitions in one transaction | verdict |
|---|---|---|
| Pass over the note if the transaction is read-only, and leave it to the tailer. | 0.4 s | Not built. The rows that describe the partitions would be committed. A migration under an older snapshot would meet no conflict on the note, and write one that lacks them. |
| Read all partitions at each statement, as at first. | 42.5 s, on another table | Too slow. |
| Make the note at each statement, from the last note and the new partition. | 2.4 s | Chosen. |

The chosen path already ran under `SET CONSTRAINTS ALL IMMEDIATE`. It removes three SQL functions, and the decoder's second way of learning of a partition.
Its time grows with the square of the number of partitions, by about 0.1 s a statement for each 1,000.

**Why it is undone.** The code is in commit 5a45a9d5. We had measured only the migration. Each note also goes through the stream, which [held up other clients](bugs/FR1-many-partitions-held-up-other-tables.md) for 8 to 17 s.
Adding many partitions is ordinary. Turning read-only afterwards is rare, and fails with a clear error.
