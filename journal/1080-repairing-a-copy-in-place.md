# 1080. Repairing a copy in place after a lost slot

**The problem.** A lost slot began a new epoch. Every socket closed, one node copied the database and built its indexes, and the others fetched its files. At full size nearly all clients were back after 15 minutes.
Before Postgres 17 every failover does this. Yet a copy then lacks only the commits of a few seconds.

## The design

**The epoch goes on, with a gap in its log.** The tailer makes another slot. It takes the latest notes in one step, as if it had polled for them, and records the state at the slot's start. A table that would need a backfill is served at once under a new birth, as in a first copy.

**Marks.** Each second the tailer stores the WAL position, `pg_snapshot_xmin` and the run of the server in a ring of 3,600 rows. A copy at or past that position has every row whose `xmin` is earlier.

**One scan.** A node that meets the gap takes a snapshot as for a first copy. Postgres sends each row whose `xmin` is not earlier, and only the key of any other. The node keeps a 32-bit fingerprint of each key, reads its copy once, and deletes the rows that nothing accounts for.
A count and a sum of 64-bit hashes must then show that both sides have the same keys. If not, the copy is replaced.

**One version.** The difference is applied as the first pieces of the commit that follows the snapshot. So the snapshot is never shown or saved, and a crash leaves the copy as it was before the gap. The node serves its last version throughout.

**One scan for all.** The node offers its difference under the version that it began from. Others at that version fetch it. One that stands elsewhere makes its own scan, and one whose source dies takes over the lock.

## What makes it exact

- *A common past.* A node knows a run of Postgres that had its version. That must be the present run, or Postgres must have a mark of that run at or after the version. After a failover the tailer adds such a mark at the timeline's branch, and a node past it ends the epoch.
  A slot that is gone after a plain restart proves nothing, since a restored base backup looks the same. That still begins an epoch.
- *Rows that changed back.* It is tempting to drop a row that equals the copy's. But a client may hold it as another node had it inside the gap, and is sent a row only if its version is after the client's position. So every written row gets the snapshot's version.
- *The second tailer* has its own slot, and would read on through the gap. It could come to another schema than the one that the new slot starts with, so a message in the WAL stops it. If it has already delivered a schema that was never recorded, the epoch ends.
- *A tailer that dies midway* leaves a start position that no slot can have reached, so the next one begins again.

## Options that lost

These were weighed, and not built.

| option | why not |
|---|---|
| The difference goes down the log | It fits one version only, and a dying tailer leaves nodes at several. The tailers would have to elect that version, and have no copy to compare. A first copy made inside the gap would take the difference for its own. |
| The difference goes through a table | A slot is often lost because Postgres's disk was filling. |
| Marks as published rows, with tokens | That proves a common past up to the last mark, and repairs a forked copy too. It does not prove that nothing was lost after the mark, which is what lets the epoch go on. |
| Each node scans | It is the simplest, and remains the fallback. Twenty nodes would read the database twenty times. |

## Figures

Single runs of the lab's fault `lose-slot`, with 300 clients and two nodes of one core, on a busy, shared machine. No socket closed, and the checker found no wrong answer.

| rows | from the loss until every client is current | of that, the scan | a first copy |
|---|--:|--:|--:|
| 1 million, as first built | 6.8 s | 2.3 s | |
| 5 million; the log's reader no longer waits 3 s for the gap to close, and the copy is read once | 5.2 s | 4.1 s | 14 s |
| 15 million; two connections for each core | 6.2 s | 5.1 s | 41 s, and 7 for the checkpoint |

`BenchmarkFind` has one table of 3 million rows, of which 1% changed. With four workers on ten quiet cores it ran at 5.6 million rows a second. Fifty million rows would take 9 s at that rate, and 17 s on one core. That size was not run, nor was a cold disk.

The black-box check, with 45 devices, went through five dropped slots, six failovers and six deaths of nodes. Every promise held, and only the deaths disconnected anybody.

A commit that Postgres cannot send now gives up the slot too, in place of the epoch.

## Wrong guesses

- **Marks keyed by the second of the hour.** Two tailers within one second overwrote the only mark that a young copy had. They now take numbers from a sequence.
- **Counting the copy first,** to size the fingerprints and to skip tables without deletes. That read the copy twice, on one core for each table, with a cache miss for each row. An estimate sizes them now, and sampled keys cut a table into ranges.
- **That only a new epoch makes the slot jump.** A node that saw the new slot before it heard the tailer took itself to be cut off from the log, and sent its clients away. The test of a failover found it.
- **Looking a table up by name** left out the ledger, which was then sent whole. That was right but slow, and a test that counts the ops found it.

## What is left

- A failover that lost commits, or went to a standby that was not awaited, still copies afresh.
- A transaction that was open for long before the loss holds the horizon back, and every row written since is sent again.
- A machine that is restored together with its memory keeps its run. If its slot is lost too, and its WAL passes the nodes' versions before any of them looks, only the comparison of keys can notice.
