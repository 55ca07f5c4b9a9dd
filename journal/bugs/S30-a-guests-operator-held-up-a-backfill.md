# S30. A guest's operator held up a backfill

**How it showed.** A table's key had an enum and a `citext`. A role that could only create objects in `public` made a `>` for the enum there, and the table's backfill failed until that was dropped.

**Found by.** The second attack on the fix of [S8](S8-a-function-in-public-ran-as-levadas-role.md).

**Cause.** The backfill found its next rows by `(a, b) > ($1, $2)`. Such a comparison looks up all its operators under one name, so `public` had to be in the search path for `citext`, and there the guest's operator fitted the enum best.

**Fix.** Each column is compared by itself, with an operator that names its schema. That schema comes from the type's default operator class, which only a superuser can make.
The next keys are the first of `a = $1 AND b > $2` and of `a > $1`, joined by `UNION ALL`. Each branch is one bounded scan of the key's index, so no chunk reads earlier rows again, as it would with `OR`.
The rows of those keys are then locked and read. No statement of a backfill has any schema but `pg_catalog` in its path now, and `levada.by_key` is gone.

**Test.** `TestAGuestsOperatorForAnEnumStopsNoBackfill`, over several chunks.

**Cost.** A chunk looks up each row by its key, where it scanned a range. For a key of n columns it reads up to n times as many entries of the index.
