# 1065. Trying stages, and a schema as a set of tables, from outside

Replaced by [1300](1300-reading-only-committed-transactions.md), as to stages.

**The question.** [1060](1060-staging-open-transactions.md) and [1090](1090-a-schema-is-a-set-of-tables.md) each had tests of their own layer. Does a real client, under a mix of both and faults, ever show a version that was not committed?
Everything here ran on a shared machine with a load of 50 to 120, so no time is a figure.

## A version that judges itself

Comparing with SQL at the end would miss a wrong version that a later one mends. So in `TestRandomBulkJobsShowOnlyCommittedVersions` every transaction ends by updating one synced row. That row's lock orders the commits,
and its trigger has SQL answer eight queries: a hash of all rows, a sum, a top ten and a search, on a plain and a partitioned table. Three clients compare each state that they show with the answers in that same state. A fourth is away during each round.

Three large transactions are open at once, with savepoints, exception blocks, TOASTed values, key changes, a generated column and `PREPARE TRANSACTION`. Beside and inside them come small commits, a client's write of up to 900 rows,
migrations, truncations, and partitions that are dropped, detached, attached or split from the default one. A node, a tailer or the log is killed or paused, or a node is wiped. A second test fails over to a synchronous standby.

**It found no wrong answer** in about 2,000 commits on Postgres 15, 17 and 18, with event triggers and without. The failover ran on 15 and 17.

| planted bug | caught by the default seed |
|---|---|
| A stage outlives a rollback of its rows. | yes |
| A prune passes over the memtables. | yes |
| Staged rows keep too low a version. | no, but the store's random test does |

We expected the third to leave a resuming client with stale rows, and added the absent device for it. It does not show, as we read it because such a resume is verified by a digest of the rows, and is then made by content.

## Subsets

The cheapest wide trial was a build that sends a subset for any number of tables, under the existing tests: 241 of the TypeScript client's, with tabs, reloads and offline writes, and 39 of the end-to-end ones, with hand-overs and restores.
Two failed. One expects `outdated` for a table that no query has used, which is the documented change. The other was a bug.

**Each further table made every other query's answer a new object,** and told its listeners. A further table came as a new layout, and a new layout made a new replica. That broke promise 60 in the ordinary use of a large app:
on opening a screen, all lists would be drawn again, and under Solid lose their elements and the focus.

Now a layout that only adds tables extends the replica in place, and only a view that had read a stand-in for one of them is made again. That took 132 bytes gzipped. We first thought of remaking every view that is not complete, which is shorter,
but a partial or local list would still have lost its identity. The device's storage is still rewritten once for each table.

## Tried by hand, with the right answers

- A client of 320 tables that passed the 256 which an id can list, through hand-overs and a new epoch. It was never reset.
- Partitions of 50,000 rows that were dropped just before a restart or a checkpoint, and truncated or detached concurrently beside an open update, under counts, a local index and a search.
- 200,000 exception blocks in one transaction, with half rolled back. It was staged, and the tailer stayed under 80 MB.
- An insert of 400 MB and one of 1.2 GB, on Postgres 17 with polling. The tailer peaked at 218 and 235 MB, and in the second the node's anonymous memory at 176.

The tests of pruning had run only on Postgres 15, and failed on 17 and 18. There a truncated partition is backfilled, as the manual says, and so was one that was detached while no tailer ran. Both give right answers. The tests now expect that, on those versions only.

## Two ways to lose the shortcut

Both cost only time, and the manual now lists the first.

- A job that rolled back every fifth batch of 5,000 rows was not staged, since a transaction gets four stages at most.
- Postgres crashed with five large transactions open. The next large one was not staged, and one 20 s later was. We believe that the dead ones kept their places until Postgres next logged what is running.
