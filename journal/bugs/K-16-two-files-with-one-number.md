# K-16. A repair from the WAL took two tables for one

**Found by.** An audit of the journal.

**How it showed.** Two synced tables in two tablespaces had one file number, as can happen once OIDs have wrapped around. After a lost slot, the repair kept a deleted row.

**Cause.** The WAL is read by file number alone, so one table's old keys were read by the other's layout.

**Fix.** A table whose number another file has is scanned. To read the tablespace too would not do: a whole database can move to another with no trace in its catalog. The audit also noted that such a repair does not mend a copy that is wrong already. That is no fault of its own, since the copy has checksums and a line.

**Tests.** `TestARepairTellsTwoTablesApartWhoseFilesHaveOneNumber`.

**Cost.** One pass over `pg_class` in each repair.
