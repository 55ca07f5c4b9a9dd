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
goes back without a restart, so it is not recognised. The digest is then still the last defence, and [the documents](../docs/postgres.md#restoring-a-backup) say so.

A client can also be *ahead* of a restored Postgres. A node waits for a client's version, so that client would have waited until the WAL grew past it. The node now asks Postgres where its WAL ends,
and says `rewound` in the welcome if the version lies beyond. That is the one case in which a replica's version falls within an epoch.

## What does the client send?

| option | outcome |
|---|---|
| A hash of each row in the group's record | Not built. A record is restored or lost with the rest, and it would have to be written at each change of a row, not only when keys come and go. |
| A tree of hashes over ranges of keys | Not built. It sends less when little differs, but takes a round trip for each level, while the node holds the client's views open. |
| A Bloom filter | Not built. A false match leaves a wrong row, so it would need about 46 bits a row for the odds below. |
| **A sorted list of short hashes** | Chosen: 34 bits a row, and one message. A row is mistaken for another once in 2^32, and the digest, which is another hash, then forces a reset. |

The node answers with a bitmap of the rows to keep, so it needs no keys from the client. That replaced the list of all keys that a client without a record used to send, which was longer.

## Tests

`TestClientsAreResumedCorrectlyAfterEverythingIsRestored` puts back the disks of Postgres and of a node, once with the new history ahead of the clients and once behind them. With the node's check of the history taken
out, both cases fail with a wrong patch, and `TestAFreshCopyResendsOnlyWhatDiffers` sends 99 rows where it should send one. `TestACopyFromALostHistoryIsReplaced` and `TestRunningNodesLeaveALostHistory` cover nodes that
remember the lost commits. Those pass without the check of a commit's time too, since two histories seldom have a commit that ends at the very same byte; `TestAnotherCommitAtTheSameVersionIsAGap` makes that happen.
