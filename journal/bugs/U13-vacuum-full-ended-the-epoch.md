# U13. VACUUM FULL of the whole database ended the epoch

**Found by.** The review of b9051ec.

**How it showed.** The tail ended with "the definition of levada.ledger changed".

**Cause.** A column counts as rewritten if its table has a new file and its row in `pg_attribute` is another. That row was known by its place, and `VACUUM FULL` of the catalog moves it.

**Fix.** The place counts only while `pg_attribute` has the same file. `cmin` would not do instead, since a migration that is still open changes it for everybody.

**Test.** `TestVacuumFullOfTheWholeDatabaseChangesNoSchema`.

**Cost.** None.
