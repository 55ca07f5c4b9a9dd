# 2000. A fence before each delivery

## The problem

A device queues a write while it shows some rows. Before that write runs, Postgres must say whether it still has all that the device had seen ([2020](2020-postgres-holds-a-write-inside-its-claim.md)).
Nothing that Postgres keeps by itself can tell. Restored files have the same system id and timeline, and use the same WAL positions and transaction ids again.

The tailer used to record its deliveries afterwards. A crash lost the latest records, and so looked like a restore. To narrow that gap we had added a record of the highest ids, a list of computed keys,
a file in which each node kept the last commit that it had shown, and another with the sequences' values. Those came to over 2,000 lines, each with bugs of its own, and good writes were still rejected after a power cut.

## The rule

The record comes first. Each reader of the slot draws a random name, its *line*. Before it delivers a batch, it commits the row `(line, last version)` to `levada.fence`, and waits until that is flushed and on the awaited standbys.
Any database that has the row has all that the line has delivered. That holds for files, a standby and a dump alike.

| detail | why |
|---|---|
| The fence stops before a commit that snapshots do not show yet. | The stream has a commit first. A dump could otherwise have the fence and lack the row. |
| It deletes its last row, and fails if that is gone or the seal has changed. | A line must not go on in a database that was restored under it. |
| The row is replaced, and not updated. | Behind an old snapshot, the 30,000th fence of a prototype took 35 µs, against 712 µs for an update. |
| It waits at most 100 ms for a lock, and tries again. | Postgres could otherwise end a restore to break a deadlock. |
| Batches and the node's copy carry the line. A socket is told the node's latest. | A later fence covers all earlier versions, so that line is right for a client that lags too. |
| A node asks about its own copy at its start, before it serves, and before a repair. | That replaced a list of version ranges that no tailer had delivered, which missed a second lost slot. |

Heartbeats no longer wait for the standbys, since the fence does. That freed their connection for it.

## What it costs

`BenchmarkTail` measures from a commit's timestamp until the tailer gives it, at 3,000 commits a second. Postgres, its standby and the tailer shared four cores. Each figure is the median of three alternating runs, in ms, as p50 and p99.
The fast disk is memory. For the slow one, `scripts/slowflush.c` adds 2 ms to each flush, on the standby too.

| Postgres | disk | standby | before | after |
|---|---|---|--:|--:|
| 15 | fast | none | 1.9, 3.8 | 2.6, 3.8 |
| 15 | fast | synchronous | 2.3, 4.6 | 2.9, 4.4 |
| 15 | slow | none | 4.6, 7.0 | 10.7, 13.4 |
| 15 | slow | synchronous | 10.9, 17.2 | 17.1, 23.7 |
| 17 | fast | none | 3.9, 9.1 | 4.4, 8.2 |
| 17 | fast | synchronous | 5.9, 11.6 | 6.1, 12.0 |
| 17 | slow | none | 18.2, 30.1 | 12.8, 17.9 |
| 17 | slow | synchronous | 38.9, 56.0 | 26.0, 42.2 |

The worst p99 after the change was 27.5 ms on 15 and 42.2 ms on 17. We had expected a slow disk to add one flush. It adds nearly three under load: a commit waits for the fence under way, and the next fence waits for the app's flush under way, and then for its own.

**From Postgres 17 a slow disk got quicker.** There the tailer already looked at the catalog before it decoded, and committed a record of that look. The fence cannot be in that transaction without a second code path: the look holds a lock that must not wait for a standby,
and it comes before the decoding that says which commits are versions. So the look now commits without a flush, and the fence's flush covers both. Decoding no longer waits for the disk at all.

**The rate does not depend on the flush.** One fence takes every commit that has been decoded, so only the queue bounds it. `BenchmarkDrain` on the slow disk, in commits a second:

| | 15 | 17 |
|---|--:|--:|
| before | 70,100 | 72,100 |
| with the former queue of 256 commits | 44,100 | 43,100 |
| with 16,384, as chosen | 75,500 | 76,100 |
| the same on the fast disk | 70,300 | 82,500 |

We did not fence ahead, up to the end of the WAL, which would need no queue. That would cover commits which snapshots do not show.

## A machine that is put back with its memory

If one snapshot has both Postgres and a running tailer, the restored tailer goes on in its line. Once that has passed a lost version, it vouches for it. So a line carries changes for only a minute.

The design let heartbeats go on in an old line, and drew another only for the next change. That has a hole: the restored tailer's heartbeats alone carry the line past the lost changes. So a line is now one of two kinds.
A busy line ends after a minute, whatever comes next, or as soon as the wall clock is set. An idle line lasts until the next change, and any history may extend it, since it has none to lose. An idle database still adds no rows.

That leaves a snapshot taken in a busy line, whose clock goes back too. We tried to close it, on paper:

| option | why not |
|---|---|
| Notice the restore. | Nothing inside the machine differs, by assumption. Dead sockets and the log's later versions show it only after the first fence, and a lone process has its log in the snapshot. |
| When the clock is corrected later, withdraw the recent lines. | A machine that was only paused looks the same, and would have good writes held. |
| Fresh randomness in each fence, folded into one hash. | The database must tell whether a given link is in its chain, and cannot without keeping something of each link. |
| A line for each fence, or a few random bits kept for each. | Exact, if the kernel reseeds its generator. But a busy tailer would leave up to 43 million records a day, for as long as a device may stay offline, and each patch would need a new line. |
| An accumulator of the fences' randomness, of constant size. | A proof of membership changes with each later fence, and the device that needs it is offline. |
| The commit's timestamp as the randomness, which differs even if the kernel's generator goes back. | It solves the reseeding, and needs the same record of each fence. |

So it is a known issue, with a test. It needs a device that was last updated in the minute after the snapshot.

## Bases from before the upgrade

Devices have writes whose bases name a run of the server, and no line. The upgrade freezes the table by which those were judged, and one function reads it.

The plan was for the first new tailer to end the last run. The upgrade's own transaction can do better. An earlier tailer is refused once that has committed, so any database that has the upgrade has all that was delivered in that run. The run needs no end at all, whether its tailer stopped, was killed or was still running.
If Postgres has restarted since, its files may have been restored, and only what they record counts. That is everything after a clean restart. After a crash of Postgres just before the upgrade, the last moment's writes are held.

The log's format had to change in any case. An earlier node would have served new commits under a former line, for which that run would vouch without end.
