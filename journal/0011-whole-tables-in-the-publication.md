# Whole tables in the publication

**Problem.** The plan was to publish only the synced columns, and partitioned tables through their root. Both were tried by
hand on Postgres 15.18, and both do harm.

With a column list:

- `ALTER TABLE ... DROP COLUMN` of a listed column fails without `CASCADE`.
- `ALTER COLUMN ... TYPE` fails, even from `varchar(5)` to `varchar(10)`.
- After `REPLICA IDENTITY FULL`, every update of the table fails.

With `publish_via_partition_root`, truncating one partition put no message at all in the stream. Event triggers do not fire for
`TRUNCATE` either, so the copy would have kept rows that Postgres no longer had.

**Choice.** Publish whole tables, and partitions under their own names (cc3468f). The tailer maps each partition's columns by name,
which a partition with another column order needs anyway, and drops what is not synced. Truncating every partition is a
truncate; truncating some ends the epoch at that commit, since the copy does not know which rows they had.

**Cost.** Unsynced columns travel as far as the tailer, whose role could read them in any case. A large unsynced value
travels only when it changes.

Postgres 18 refuses updates of a published table whose replica identity has a generated column that is not published.
Installing reports that before anything is published.
