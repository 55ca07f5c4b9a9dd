# G1. A further unique index silently became a table's key

**How it showed.** A table without a primary key had a unique index on `(team, person)`. After `CREATE UNIQUE INDEX` on `code`, the table was backfilled under that key, deployed apps were told `old_schema`,
and queued updates were rejected for good for lacking `code`.

**Found by.** A tester of the core.

**Cause.** `levada.table_shape` chose the key anew each time, and preferred the index with the fewest columns.

**Fix.** `levada.key_of` prefers the key of the table's last note, for as long as an index backs it. It follows the columns by number, so a rename keeps the key. A primary key or a replica identity still comes first, since the app chose that.
To prefer the oldest index would need no note, but `REINDEX CONCURRENTLY` and a restore change which one that is.

**Test.** `TestATableKeepsItsKeyForAsLongAsAnIndexBacksIt`, with and without the event trigger. Without the fix it fails at its first step.

**Cost.** The key of such a table now depends on its history. A fresh database with the same indexes can have another key, and so can a schema that is generated from it. docs/postgres.md says how to pin the key.
