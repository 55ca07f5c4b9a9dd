# 1140. A first copy is a draft and a repair

**The problem.** A first start with 20 million rows in one table took 10.7 times a parallel `COPY`, since one core built all its indexes. Any failure began it again.
It kept one snapshot and a lock on every table to the end, and could not begin beside a job that kept truncating one (G151).

## Pieces under different snapshots

A piece is a range of pages. A row that is updated between two snapshots can move from a piece that has yet to be read into one that has been, and so be missed.

| option | result |
|---|---|
| Transaction ids in the log; a node skips what each piece's snapshot saw | Not built. It is exact for a whole table, but not for pages: the log does not say on which page a row was. It also needs the log to reach back over the whole copy. |
| Pieces by key | Not built. With random keys Postgres reads the heap at random. |
| Apply the log leniently, as for a backfill | Not built. An update leaves out large values that did not change, so it cannot bring back a row that was missed. |
| Keep a piece only if Postgres shows that it has not changed | Not built. A piece has 100,000 narrow rows, so scattered updates spoil nearly all. |
| **Take the pieces as a draft, and [repair](1080-repairing-a-copy-in-place.md) that** | Chosen. |

A row that has not changed since the first snapshot has not moved, so the draft has it as it is. That is all that a repair asks of a copy. So resuming needs no new proof, and no log.
A key that was read twice has changed or is the same both times, so either row will do.

**A short copy keeps its one snapshot,** and then needs no repair. We had meant to give every piece its own, but the repair reads every key again, which takes Postgres about 40% as long as the copy.
The copy leaves its snapshot when it resumes, when a table has a new file, or after ten minutes.

The loader notes each spill and each run in a worklog. Nothing of that is synced. Everything has a checksum, and a restart goes on from the first damaged step. It loses at most 48 MiB for each worker.
A copy of 50 million rows was killed once while reading and once while building, beside 3,000 changes a second. Its three starts took 6.3, 5.2 and 21.2 s, of which the repair took 6.1.

## Locks

A worker locks a table for one piece, and then checks its file, its name and its columns against the snapshot. This replaced a first worker that locked everything, and others that left it the tables behind which a migration had queued.

**Locking before the snapshot does not work.** Only a new slot ties a snapshot to a position, and it waits for every transaction that has an id. A `TRUNCATE` takes its id before it queues for our lock, so each would wait for the other.

So a repair's snapshot may find a table truncated. That is a *hole*. The difference then takes in the commits after the snapshot, without their changes to the hole, as far as the one that emptied it.
If no such commit comes, the new file was a rewrite, and the scan is made again. Without event triggers every truncation makes a note, which at first still starved the copy. It now takes the schema at its snapshot, and not the latest.

A table that Postgres refuses to read is left to a backfill, which reports the cause. A table that is *locked* cannot be closed in that way: whoever has the lock has an id, and so holds up the next slot too.

## Speed

`lab/ceilings cold -rows 20000000`, with four quiet cores for Postgres and three for Levada. Single runs; `COPY` on three connections took 2.7 s.

| seconds | until the copy begins | reading | building | first start |
|---|--:|--:|--:|--:|
| before | 2.7 | 5.1 | 20.5 | 28.5 |
| a radix sort and a tournament; three ranges built at once | 2.3 | 3.6 | 5.9 | 11.9 |

The sort alone explains the faster reading. Building took 20.5 core-seconds before and about 16.5 after, so the sort gave a fifth and the cores the rest. Its profile is now flat. To leave narrow rows uncompressed in the spills gained nothing that we could measure.
Two later runs took 11.5 s against a `COPY` of 2.2, and 13.6 against 3.4, so the ratio lies between 4.0 and 5.3. In the last, the node no longer polled for peers in an epoch that was just minted, which saves 0.6 s.
Each range is a run with indexes of its own, and costs every scan a seek until the compactor has merged them. So a table is cut only if it is more than one core's share of the whole.

## Indexes that need the app's path

[977](0977-reading-a-table-without-a-plan.md) read such a table without a plan, which cannot give a generated column or a large backfill. [G400](bugs/G400-a-guests-function-ran-while-a-copy-was-planned.md) rejected a path of schemas that no guest may add to, since that misses what a guest made earlier.
`pg_shdepend` shows that too. So the path now has each schema in which trusted roles own everything, and alone may create. The table's owner is trusted, since it could already have the planner run any code, by making an index.
Where that path does not do, as with `CREATE` on `public` for all, reading without a plan remains.

## What is left

- The repair itself is not resumed, keeps one snapshot, and takes 6 bytes of memory for each row.
- The compactor merges the runs of a table that was cut while the node already serves. We have not measured what that costs its clients.
- A restart of Postgres begins the copy again, since a piece may have shown a commit that was lost.
