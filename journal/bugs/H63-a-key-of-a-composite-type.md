# H63. A mutator could not change a row whose key has a composite type

**How it showed.** `tx.update`, `tx.upsert` and `tx.delete` on such a table were rejected with SQLSTATE 0A000.

**Found by.** The tester of the clients who found H13.

**Cause.** In `id = $1`, Postgres takes the parameter for an anonymous record, which it cannot read from text.

**Fix.** For a key of a type that Levada does not know, the parameter takes the column's type through a `CASE`, which the planner folds away.

**Test.** `packages/server/test/composite-key.test.ts`.

**Cost.** None.
