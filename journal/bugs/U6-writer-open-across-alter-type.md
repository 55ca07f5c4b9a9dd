# U6. A row written before ALTER TYPE and committed after it kept its old text

**Found by.** The review of b9051ec.

**How it showed.** A transaction inserted a row and stayed open while its column's type was altered and backfilled. The row then had the old text for ever, which after two renames was another label's.

**Cause.** `ALTER TYPE` locks no table, and the stream prints a row as the catalog was when it was written. The backfill could not see the row, and did not wait for it.

**Fix.** A backfill reads nothing until the transactions that held a write lock on its table have ended (`outlastWriters`). If the type is in the key, the late row is under a key that no chunk replaces,
so that table is backfilled a second time.

**Test.** `TestABackfillOutlastsAWriterThatIsOpenAcrossAlterType`.

**Cost.** An open writer of a table holds up that table's backfill; the log names its process after 10 s. Renaming a label in a key costs two backfills.
