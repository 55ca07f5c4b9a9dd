# OP7. Valid writes were rejected while a restore took the tables apart

**Found by.** An independent tester of restores.

**How it showed.** While `pg_restore --clean` waited behind a reader, 58 of 70 mutators were rejected for a NULL id.

**Cause.** The restore drops keys, defaults and partitions before the tables. The seal noticed only a table that was gone, and took a constraint's verdict for final even then.

**Fix.** The keys go first and come back last. So while a synced table has no key, a row operation that needs it waits, and so does any rejection by a constraint or a mutator. A table may also go between a write's failure and that look, so the write is run again unless the same tables were gone before it began.

**Tests.** `TestNoWriteIsRejectedWhileARestoreTakesTheTablesApart`.

**Cost.** One more round trip for each such rejection. While a migration leaves a synced table without a key, a refused write holds up its client.
