# 3500. Fences move in turn, and wait at once

## The problem

Before a tailer delivers a commit, it commits [a fence](2000-a-fence-before-each-delivery.md): one row, flushed and on the standbys. It made one at a time, so a commit waited for the fence under way and then for its own.
At full size a commit reached a node after 77 ms on average, and a bare reader of the slot after 15.

With a flush of F and a synchronous standby, each step below takes about 1.5 F under load, since it first waits for the flush under way.

| step | before | now |
|---|--:|--:|
| The app's commit is flushed, and then decoded. | 1.5 F | 1.5 F |
| The standby flushes it, and only then do snapshots show it. | 1.5 F | 1.5 F |
| It waits for a fence to begin. | 1.5 F | 0.4 F, and at least 2 ms |
| Its fence is flushed, here and on the standby. | 3 F | 3 F |

## The design

A fence is now two transactions, sent in one round trip. The *move* is the former transaction, but commits without a flush. The *barrier* writes an empty logical message, and commits as the app does.
Postgres answers the move before it begins the barrier, so the next move can start on another connection, a *lane*.

Moves therefore follow one another exactly as before. A line has one row, each move deletes the last one's or fails, and names are given in order. Only the waits overlap. The WAL has the moves in order, so any wait that ends covers all earlier moves.
What is new is that snapshots show a row that Postgres may yet lose. That was already so for a standby that commits do not wait for, and nothing has been delivered under such a row.

| rule | why |
|---|---|
| Fences are at least 4 ms apart, where it was 2. | Each is two commits, so the most is still 500 a second. Dead rows are halved. The log's batches are 5 ms apart anyway. |
| A lane is added when a fence is due, all are waiting, and the median of 15 waits would fill it. | One stall costs no login. A mean would also keep fences far apart for long after a standby's outage. |
| There is one login at a time, a minute's pause after a failure, and a lane for each 24 connections that Postgres allows, up to eight. | [FUL1](bugs/FUL1-the-nodes-logins-kept-postgres-shut.md). The second tailer has one lane. |
| A new lane must show a row that the older ones wrote after its login. | The address may lead to a snapshot of the same machine, with the same start time. A new line has no last row to miss there. The model shows that hole. |
| Lanes take turns. | One that lay idle could be forgotten by a firewall, or outlive a snapshot. |
| One lane at a time asks how far an asynchronous standby has come. | That query is the dearest. |

`lab/restoremodel` came first. It now has unflushed moves, waits that end or fail in any order, a line that ends behind a fence, heartbeats and quiet names. Five more rules each have a history that needs them.

## Numbers

From a commit's timestamp until the tailer gives it, in ms, as median and p99, at 3,000 commits a second from 150 connections. The flush was a sleep, and the machine was shared. Each is one run of 4 s, in turn.

| flush | standby | before | four lanes | eight |
|---|---|--:|--:|--:|
| 2 ms | none | 10.9, 14.1 | 10.7, 14.3 | 10.7, 13.6 |
| 5 ms | none | 26.3, 32.7 | 23.3, 27.3 | 23.3, 27.3 |
| 10 ms | none | 52.1, 64.2 | 37.1, 42.4 | 37.1, 42.4 |
| 2 ms | synchronous | 18.3, 24.6 | 18.1, 24.3 | 17.2, 23.0 |
| 5 ms | synchronous | 41.4, 57.7 | 36.6, 43.6 | 37.4, 43.5 |
| 10 ms | synchronous | 82.2, 113.9 | 72.3, 89.8 | 66.3, 82.5 |

Eight gain only where a wait is over 20 ms, and are opened only then. At full size, on a Postgres that was 90% busy, any commit took about 100 ms.

On the real programs, with a flush of 6 ms, a standby, a crash and a failover, a commit reached a node after a mean of 47 ms against 56. The p99 to a client was 101 against 120, and no answer was wrong.

**Where cores are short and the disk is quick, we could show no gain.** With a flush of 1 ms and Postgres 57 to 96% busy on two cores, five pairs of medians were 10, 13, 15, 19 and 44 before, and 10, 15, 16, 20 and 28 after. A move then waits 2 to 3 ms for a core, and moves do not overlap.

With no flush at all, the longer gap adds 0.8 ms at the tailer under load, and nothing to a lone commit.

**The statement.** A whole fence took 370 µs, of which 110 were the round trip. `levada.polled` is planned anew for each call, so it is now asked only if the cheaper test fails: 315 µs. A look that finds no visible commit skips all tests, and makes no barrier.

## What we did not build

| option | why not |
|---|---|
| Whole fences side by side, each lane with its own row, as in the first trial | Two can stop at one version and collide. A line would leave several rows, and a lane would miss only its own last row, which an older backup has. |
| One transaction while there is one lane | It would save a commit on quick disks. But the tests' servers are quick, so they would never run the path that large installations use. |
| **Fence ahead:** a row also vouches for all WAL before its own | The fence would share the commit's own flushes, for about 3.7 F in place of 6.4. That is the largest gain left, and the rest of this section. |

A row that vouches ahead is right for files and standbys, and wrong for a dump, whose snapshot can have the row and lack an earlier commit. The row's `xmin` could tell the two apart.
But a crash then loses the last moves that a dump could trust. A dump made before the next tailer has mended that would hold the writes of every device that was online, though nothing was lost.
And from Postgres 17 each delivery also needs the look at the catalog on disk, which comes after the commit is visible, so it would gain nothing there.
