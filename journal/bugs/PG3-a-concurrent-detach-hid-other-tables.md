# PG3. Detaching a partition concurrently hid other partitioned tables

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** A writer of the partition committed during the `DETACH`. A list of another table was then refused for 4 to 6 s.

**Cause.** The note had already dropped the partition, so its rows looked like those of an unknown new partition of any table with that key.

**Fix.** A table's shape lists the partitions that are being detached, and the decoder passes over their rows.

**Tests.** `TestAWriterOfAPartitionThatIsBeingDetachedDisturbsNoOtherTable`.

**Cost.** None that we know of.
