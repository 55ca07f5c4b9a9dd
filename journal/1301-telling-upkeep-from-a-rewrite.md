# 1301. Telling upkeep from a rewrite

**The problem.** `ALTER ... USING` and `SET UNLOGGED` change rows that the stream never shows. If no event trigger sees them, their only trace was the table's new file.
But `VACUUM FULL`, `CLUSTER` and `TRUNCATE` make a new file too, and fire no event trigger. So routine upkeep hid tables for a backfill ([PG4](bugs/PG4-vacuum-full-hid-a-column.md), [N31](bugs/N31-upkeep-of-a-partition-hid-its-table.md)).

**The choice.** A new file still counts as a rewrite, unless one of three things proves otherwise.

1. **The TOAST table has kept its OID.** `ALTER TABLE` swaps in another, and the three kinds of upkeep do not. This needs only the catalog, and covers every table with a column that can be long.
2. **A row is older than the last note's snapshot.** `ALTER TABLE` writes every row anew, while `VACUUM FULL` and `CLUSTER` keep each `xmin`. `levada.fate` reads at most 16 pages for such a row.
3. **The partition is empty, and its last change in the stream is a truncation.** The commits up to a late note make one version, so the decoder can still give the table up at its end (`upstream/emptied.go`).

**Options that were weighed, and not built.**

- *Publishing each partition by name.* Postgres would then refuse `SET UNLOGGED`, which breaks a migration that works today. A detached partition would also stay published.
- *Trusting any truncation in the stream.* The same transaction could go on to load the partition while it is unlogged.
- *Comparing the command ids of catalog rows.* A later statement of the same transaction overwrites them.

**What it leaves.** Without a TOAST table, there is no proof if all the first rows are newer than the last note, or if the table is locked again when the tailer looks. It is then backfilled, as before.
