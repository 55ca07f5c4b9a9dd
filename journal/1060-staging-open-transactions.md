# 1060. Staging a large transaction while it is open

Replaced by [1300](1300-reading-only-committed-transactions.md).

**The problem.** One update of a million rows stopped every client for 11 s, an insert of five million rows into a table that is not synced for 5.7 s, and a commit of 20,000 wide rows for 0.57 s.
`lab/ceilings bulk` shows it, with a client that reads another table. Commits come in order, and everything about a large one happened after it: Postgres decoded it from its spill files, the tailer spooled it,
the node fetched and spooled it, and only then applied it, at 8 to 20 µs a row. Meanwhile the transaction itself had run for 10 s, in which all of that could have been done.

## The design

**Postgres to the tailer.** The slot is read with pgoutput's protocol 2, so Postgres sends an open transaction in blocks, between other commits. The tailer keeps the messages in a file, and cuts off the end when a subtransaction aborts.
At the commit it can feed them to the decoder as if they had come whole. That path needs no new reasoning about migrations, backfills or polling, and every tailer comes to the same ops.

**The preview.** Beside that, a second decoder reads the file as it grows, and hands out pieces of a *stage*. It takes only plain changes of served tables, and is valid only while those tables' entries in the decoder's state are unchanged.
Then its ops are exactly what decoding at the commit would give. Otherwise the stage is dropped, and is begun again or left to the first path.

**The tailer to the nodes.** The tailer keeps a stage's parts in a file, and names the stage in its keepalives. Each node fetches the parts at its own pace. At the commit the same parts enter the log as an ordinary large commit, read from that file,
and only the last one, which has no rows, is broadcast. A node that has the stage needs nothing else.

**In the node.** A stage is a second instance of the store's engine, with memtables, flushes, merges and local indexes, but no manifest and no readers. Each row that it replaces is looked up in the copy, and in each index,
and is noted in a bitmap. The commit moves the stage's layers into the copy, and ORs the bitmaps into the death marks, 32 entries at a time.

Three things make that right.

- *Row locks.* Once the open transaction has changed a row, no other commit can. Each piece names the last commit before it, and the node waits until it has that. So the old row that the stage finds, with its TOASTed values, is the one that the commit would find.
  A rollback to a savepoint gives locks up, so the commit also checks that every doomed row is still alive.
- *Versions.* A resuming client is sent a row only if the row's version is after its position, so a staged row needs its commit's version, which is not known when it is written. Runs already store versions as offsets from a floor. The commit sets that floor,
  in eight bytes of each file, and mends the file's CRC from the difference.
- *A stage is only a shortcut.* Any failure, on the tailer or the node, drops it, and the commit comes from the log as before.

## What each part gained

The longest wait of the bystander, in ms. Single runs on ten quiet cores of a shared machine, with Postgres 15 on four and Levada on three. Every run compared its answers with SQL.

| | update of 1,000,000 rows | 5,000,000 rows that are not synced | 20,000 rows | 20,000 wide rows | batches of 10,000 |
|---|--:|--:|--:|--:|--:|
| before | 10,870 | 5,710 | 211 | 572 | 137 |
| streamed to the tailer, and not staged | 6,115 | 24 | 167 | | |
| staged, with Postgres's default `logical_decoding_work_mem` of 64MB | 1,779 | 92 | 267 | | |
| **staged, with 256kB** | **90** | **27** | **44** | **44; in another run 187** | **57** |

The last client of a commit of 20,000 rows had it within 80 ms, or 177 if they were wide; before, within 245 and 579. In the million-row update the tailer peaked at 83 MiB and the node at 159; before, at 168 and 218.
Behind an update of a million wide rows, which took 25 s, the bystander waited 95 ms. The node's anonymous memory then peaked at 736 MiB, from 460 just after its first copy.

Later runs, with other changes to the node and a busier machine, were slower behind the smaller commits: 56 to 112 ms for 20,000 rows, and 119 to 288 for batches that follow each other at 70,000 to 110,000 rows a second.
The idle wait at p99 had also gone from 15 ms to between 25 and 35. We have not found which change did that.

A node of ee4c080f, fed by the new tailer, took the same jobs from the log at its old speed, with the right answers.

## The options that lost

These were weighed, and not built.

1. **Pieces in the log itself,** with the commit as a small record that names them. Each reader would then need to find the start of every open transaction: after a restart, in a checkpoint, and in a stream that has been trimmed. Aborted rows would fill the log,
   two tailers would have to cut their pieces alike, and an older node could not read the commit. With the pieces beside the log, none of those cases exists, and the format is unchanged. The price is that a node which is far behind gains nothing.
2. **Pending rows in the shared memtable,** born at an unknown tick. A flush and a merge would have to carry them, and every reader would pay for the test.
3. **Pending death marks** in the runs. Their undo log is ordered by tick, which is what makes a read of an old snapshot cheap.
4. **Moving doomed rows inside each merge.** Instead the stage finds them again by key, in the background, and the compactor spares runs that have any.

## What went wrong

**Postgres does not report every rollback.** We did not trust the stream's aborts, and tried a subtransaction of 10,000 rows that Postgres had first spilled to disk. It streamed the rows, sent no abort for them, and then sent the commit.
We believe that it marks a subtransaction as streamed only if some of its changes are still in memory afterwards, and that none is after it has read back more than one batch of 4,096. A tailer's restart is enough to cause the spill.
So before a streamed commit is delivered, the tailer asks `pg_xact_status` about each subtransaction that sent a row. If one was aborted, the rows could be filtered by their ids, but the messages for generated columns could not:
Postgres labels those with the top transaction's id. So the tailer reads that stretch of the WAL again without streaming, and then goes back. `TestRowsOfARollbackThatPostgresDoesNotReportAreNeverShown` takes that way on Postgres 15.

**An open transaction could have ended the epoch.** A value that Postgres cannot send fails the stream, and with streaming it does so even if the transaction never commits. That failure, and a full disk under the tailer, take the same detour.

**The usual stamp of a large commit's rows would have been wrong.** That is the previous version plus one. Later small commits would have passed that number, and a client that resumed between them would have kept a stale row. Hence the floor.

## What is left

- A transaction that also migrates a synced table is not staged. It no longer waits for Postgres's decoding, but is applied after its commit.
- Postgres sends each row by a system call of its own, about 5.7 µs a row here, and makes a narrow insert in 1.3. So a million-row insert leaves the walsender seconds behind ([1061](1061-the-tailers-wakeups.md)). The node staged it with a third of a core.
- The engine is told of up to 131,072 changes one by one. Beyond that it is told only which tables changed, and computes their views again.
