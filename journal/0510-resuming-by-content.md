# Resuming by content, and a position that proves its history

**Problem.** A returning client gave its version, and the node sent the rows that had changed since. That went wrong in two ways.

- **Wrong patches.** When Postgres and all of Levada's disks were put back to an earlier state, nothing but the clients remembered the lost commits. The system id, the timeline
  and the epoch were the same, and Postgres used the same versions again. A node took a client's version for one of its own, and left out rows that differed: 88 wrong patches in one run.
  Only the client's digest stopped them. Our documents asked the operator to end the epoch by hand after a restore.
- **Needless resending.** In a new epoch a client was reset, and every row of a fresh copy claims to have changed when the copy was taken. So 77 to 98% of each replica was sent again.
  On Postgres 15 and 16 that is every failover.

Both have one remedy: know when a version cannot be trusted, and then do without versions. It is in `8df1868`.

## When can a version be trusted?

| option | outcome |
|---|---|
| The system id and the timeline | What we had. Neither changes when a disk is put back. |
| A marker in a table, or in the log | Not built. It is restored with everything else. |
| The time of the position's commit, checked against the log | Used between the log and a node's copy, where the next batch names the commit before it. Not used for clients: a position may be weeks older than the log. |
| **The time at which Postgres started** | Chosen. A disk cannot be put back without a restart, and within one run the WAL only grows. So two versions from one run are in one line of commits. |

The price is caution: after every restart of Postgres, each client's next resume is by content, although nothing was lost. A snapshot of a running machine with its memory
goes back without a restart, so it is not recognised. So [a resume by keys is verified](bugs/U21-restore-without-a-restart.md) too.

A client can also be *ahead* of a restored Postgres. A node waits for a client's version, so that client would have waited until the WAL grew past it. The node now asks Postgres where its WAL ends,
and says `rewound` in the welcome if the version lies beyond. That client then [gets a new name for the epoch](bugs/U21-restore-without-a-restart.md).

## What does the client send?

| option | outcome |
|---|---|
| A hash of each row in the group's record | Not built. A record is restored or lost with the rest, and it would have to be written at each change of a row, not only when keys come and go. |
| A tree of hashes over ranges of keys | Not built. It sends less when little differs, but takes a round trip for each level, while the node holds the client's views open. |
| A Bloom filter | Not built. A false match leaves a wrong row, so it would need about 46 bits a row for the odds below. |
| **A sorted list of short hashes** | Chosen: 34 bits a row, and one message. A row is mistaken for another once in 2^32, and the digest, which is another hash, then forces a reset. |

The node answers with a bitmap of the rows to keep, so it needs no keys from the client. That replaced the list of all keys that a client without a record used to send, which was longer.

## What it costs

Each run had 1,000 clients on three nodes, at scale 0.01 and 50 commits a second, on a very busy shared machine. Bytes are shares of what the same clients received for their first loads, and the bound on what is resent is 15%.
The first six runs are at `9accaf3`, and had no violation. The last is at `8e8d1ec`.

| fault | workload | until the last client is current, s | resent | uploaded |
|---|---|--:|--:|--:|
| a lost slot, and a new epoch | [Tallyboard](runs/resume-lose-slot-tallyboard.json) | 5.4 | 3.6% | 18.8% |
|  | [Quaydesk](runs/resume-lose-slot-quaydesk.json) | 8.1 | 6.9% | 6.9% |
| a failover without the slot | [Tallyboard](runs/resume-failover-postgres-tallyboard.json) | 14.9 | 5.9% | 25.5% |
|  | [Quaydesk](runs/resume-failover-postgres-quaydesk.json) | 10.5 | 7.4% | 7.1% |
| every node wiped, and a fresh copy | [Tallyboard](runs/resume-wipe-all-nodes-tallyboard.json) | 13.6 | 6.5% | 83.8% |
|  | [Quaydesk](runs/resume-wipe-all-nodes-quaydesk.json) | 15.2 | 6.9% | 44.3% |
| a restart of everything, and then a restore | [Quaydesk](runs/resume-restore-quaydesk.json) | 16.3 | **15.1%** | 13.0% |

**What is resent is within the bound, except after the restore. With uploads added, only two of the seven runs are within it.** Two things make the uploads.

- **Content is not small beside a small row.** Tallyboard's whole first load is 36 KB here. Its usual hello is 4% of that, and the content makes up the rest of the 19%. A shorter hash would raise the odds of a reset, and a tree of hashes is what we would try next.
- **A refused hello is sent again whole.** While no node had a copy, each client was refused about four times, with its queries and its content in each hello. A client could leave its content out after a refusal, and wait to be asked. We have not built that.

An earlier build, whose hellos were not compressed, did worse when the outage lasted 25 s: [24.1% resent](runs/resume-wipe-all-nodes-quaydesk-earlier.json) after a wipe, and [114% uploaded](runs/resume-failover-postgres-tallyboard-earlier.json) after a failover.
What is resent probably grows with the outage because rows really change and users go on opening queries; we did not separate those.

**The restore's figures are weak.** That fault took a backup of Postgres and of all of Levada's disks, and put it back 10 s later. Its figures cover both outages. The checker cannot follow a history that goes back within one epoch:
it compared replicas with the lost commits, and reported 25,991 violations, which say nothing either way. No patch failed its digest. On Tallyboard the lab itself did not finish. So the fault was removed again after `8e8d1ec`, and that a restore gives
right answers rests on the tests below.

## Tests

`TestClientsAreResumedCorrectlyAfterEverythingIsRestored` puts back the disks of Postgres and of a node, once with the new history ahead of the clients and once behind them. With the node's check of the history taken
out, both cases fail with a wrong patch, and `TestAFreshCopyResendsOnlyWhatDiffers` sends 99 rows where it should send one. `TestACopyFromALostHistoryIsReplaced` and `TestRunningNodesLeaveALostHistory` cover nodes that
remember the lost commits. Those pass without the check of a commit's time too, since two histories seldom have a commit that ends at the very same byte; `TestAnotherCommitAtTheSameVersionIsAGap` makes that happen.
