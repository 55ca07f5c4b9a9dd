# H18. Dropping an unused column rejected every mutator that read its table

**How it showed.** After `ALTER TABLE item DROP COLUMN legacy`, and until the backend was released with a new schema, each mutator that called `tx.read` on `item` was rejected with SQLSTATE 42703. The same query went on working on clients.

**Found by.** A tester of the clients.

**Cause.** `tx.read` lists every column of the backend's generated schema.

**Fix.** When a read first fails for a missing column, the mutator is rolled back and run again, as after a conflict. In that run each read asks the catalogue which columns there are, and leaves out the others.
A query that names a missing column is still rejected. So is a mutator that uses that field of a row: were it `undefined`, a `locked` that had been renamed would read as "not locked". A copy such as `{ ...row }` simply lacks the field, as on a client.
Nothing is remembered between writes, because a column can come back, and a stale memory would then reject a good write.

**Test.** packages/server/test/missing.test.ts.

**Cost.** Until the backend is released, such a mutator runs twice, and each of its reads takes one more statement. Otherwise none.
