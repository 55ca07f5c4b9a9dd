# 2760. A repair costs what has changed

**The problem.** Before Postgres 17 a failover loses the slot. A node then [repaired its copy](1080-repairing-a-copy-in-place.md) by reading every key of every table, since only that showed which rows had been deleted.
At the target that took 26 s for 50 million rows, to find the work of a few seconds ([1292](1292-the-target-once-more.md)).

## What Postgres can tell without a superuser

| option | result |
|---|---|
| A filter on `xmin` | It finds the written rows, but reads every page, and shows no deletion. |
| Counts or hashes of key ranges, to find the deletions | Every row is still visited. A hash must also be the same function in Postgres and in Go, for each type. |
| The visibility map; `pg_walinspect` | Each needs an extension and a further role. The map says nothing of deletions either. |
| Statistics of deleted rows | A standby has none of the primary's, and they are not transactional. They could only order the work. |
| A snapshot kept open on the standby, which would still see the deleted rows | It keeps the primary from vacuuming, and needs a connection to each standby. It also reads every page. |
| A slot that Levada keeps on each standby | It leaves no gap at all, but needs Postgres 16, `hot_standby_feedback` and a connection to each standby. On 17 Postgres does that itself. It does not help with a dropped slot or an upgrade. |
| Scans on several nodes, or on the standby too | Postgres's cores are the limit, and the standby has just become the primary. |
| **Read the gap's WAL as a standby would** | Chosen. |

Levada's role may replicate, and its replication connection also accepts `START_REPLICATION PHYSICAL`. No slot can be made in the past, but the WAL of the past is still there. `pg_rewind` uses it in the same way.

**We do not decode it.** That would need the fate of each transaction, TOAST, and the catalog as it was. The WAL only says where to look, and SQL says what is there:

- Each insert and update names its page. The repair reads those pages under its snapshot, and takes the rows whose `xmin` is recent.
- Each delete, and each update of a key, has the old key, since `wal_level` is `logical`. That key is a *suspect*. The repair looks it up, and deletes it from the copy unless Postgres still has it.

So an aborted transaction, or one that commits after the snapshot, only costs a look. The difference is the same as a scan's, and is shared and applied as before.

## Why nothing is missed

The copy is exact at a version V. A mark at or before V gives a horizon H: the copy has the work of every transaction before H. The snapshot is at a position S.

1. **The span has all the WAL of the transactions from H on.** A mark's row has an `xmin`. Take a mark B whose `xmin` is at most H, and a mark A that B's horizon shows as ended.
   A's position was read before A ended, which was before B's snapshot, and so before B got its id. Ids are given in order, and a transaction has its id before it writes. So the span from A's position to S will do.
   This needs no new column, so the marks of the last release serve too.
2. **A row that the snapshot has and the copy lacks** was written by such a transaction, and committed before S. Its record is in the span, and names its page. A row never leaves its page while its file lasts.
3. **A key that the copy has and the snapshot lacks** was deleted or changed by such a transaction. Postgres compares a key's bytes to decide whether to log it, so the first such record has the copy's very key.
4. **A suspect is deleted only on SQL's word.** If the snapshot has the key, the lookup finds it, whatever the row's age ([2870](2870-an-outside-check-of-repairs-shared-writes-and-spares.md)).
5. **Steps 2 and 3 need the file and the replica identity to have stayed.** The leaf's row in `pg_class`, and its identity's in `pg_index`, must be older than H. A partitioned table must also have the same note, since a partition can come and go. Otherwise the table is scanned.

Each page's magic number and address, and each record's checksum, are checked. An unknown release, a record of another resource manager on the table's pages, or an old row that does not parse to its last byte has the table scanned.
So does a key that is compressed, or of an uncommon type. All tables are scanned if the WAL is gone, refused, or longer than they are.

`TestARepairReadsOnlyWhatTheWALNames` draws tables with random layouts, identities and keys of 18 types. It runs random changes with rollbacks, vacuums and checkpoints, loses the slot twice, once by a failover, and compares each copy with SQL.
It fails if as many rows were read as one table has. It passed on Postgres 15, 17 and 18. We had no Postgres 16.

## Figures

Single runs of the lab's `failover-postgres` on Tallyboard with 5 million rows, 1,500 commits a second and two nodes. All shared nine cores. Times are in ms.

| | before | after |
|---|--:|--:|
| the tailer takes a new slot | 353 | 260 |
| asking whether another node has the difference | 301 | 301 |
| the snapshot, the plan and the connections | 425 | 182 |
| reading 85 MiB of WAL | | 114 |
| reading Postgres | 979 | 78 |
| reading the copy | 212 | 19 |
| **until the first node has the difference** | 2,055 | 756 |

The scan's 1.2 s grows with the tables, and the WAL's 0.2 s with the gap.

On separate machines, with 50 million rows and 25 nodes, the gap was 32 s long for [another reason](2762-a-flood-of-logins.md). Reading its 1.3 GB of WAL took 5.7 s, and the 464 MiB of pages that it named 1.5 s, where the scan had taken 26.
The difference had 152,000 changes. The 24 nodes that were serving had applied it within 14 s of meeting the gap. So the cost is now the WAL's bytes over one connection, at 230 MB a second there.

## Wrong guesses

- **That the lookup could be left out,** since a row that outlives its deletion lies on the page which that record names. A transaction can delete a row before the span, then insert and delete its key inside the span, and abort.
- **That the time of a mark says where the span starts.** A mark's position is read after its snapshot, and may be read after it has its id. Neither bounds the first record of a transaction that was open.
- **That a table's note must be unchanged.** An upgrade renews every note. Only partitions need that test.

## What is left

- A scan also proved that the copy had no key too few. A repair from the WAL trusts the copy, as the log does.
- Some managed hosts refuse physical replication. We could try none, and there a repair should still scan.
- Nothing keeps the gap's WAL on a promoted standby. It lasts until the checkpoint that the promotion begins has ended, or for as long as `wal_keep_size` says.
- The span starts 2 to 3 s before the copy's version, since marks are a second apart. Most of its bytes are images of pages, and one connection reads them all.
- A [forked copy](1142-a-forked-copy-is-a-draft.md) and a [draft](1140-a-first-copy-is-a-draft-and-a-repair.md) are still scanned.
