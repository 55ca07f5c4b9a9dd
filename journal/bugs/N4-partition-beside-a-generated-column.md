# N4. The app could not add a partition to a table with a synced generated column

**Found by.** The review of b9051ec.

**How it showed.** `CREATE TABLE ... PARTITION OF` failed with "permission denied for function".

**Cause.** Postgres copies the trigger `levada_generated` to the partition, and checks that the role may run its function, which nobody but Levada's could.

**Fix.** The table's owner is granted that, wherever the trigger is kept up to date.

**Test.** `TestAPartitionCanBeAddedBesideAGeneratedColumn`.

**Cost.** After `ALTER TABLE ... OWNER TO`, the new owner gets the right only at the next migration that Levada follows, or when a tailer starts.
