# Q11. An endless list lost rows under a NOT NULL that was not yet validated

**Found by.** The review of b9051ec.

**How it showed.** On Postgres 18, paging by such a column skipped rows that had NULL in it.

**Cause.** Postgres 18 sets `attnotnull` for a constraint that is `NOT VALID`, and the bound of a page left out "or is null" for a column that was not nullable.

**Fix.** A column is nullable until its constraint is validated (`levada.nullable`). That also holds for the choice of a unique index as a key.
The bound of a page no longer goes by the app's schema, which may be older than a `DROP NOT NULL`. It always says "or is null", and the node drops that where it can.

**Test.** `TestAColumnIsNullableUntilItsConstraintIsValidated`, and "through keeps the NULLs" in `view.test.ts`.

**Cost.** None.
