# H18. Dropping an unused column rejected every mutator that read its table

**How it showed.** After `ALTER TABLE item DROP COLUMN legacy`, and until the backend was released with a new schema, each mutator that called `tx.read` on `item` without a `select` was rejected with SQLSTATE 42703. The same query went on working on clients.

**Found by.** A tester of the clients.

**Cause.** `tx.read` lists every column of the backend's generated schema.

**What failed.** We ran such a mutator again, and left the missing columns out of its rows. A getter made each use of such a field an error. That lost data (H40), so it was undone.
Doing so only for a column that was really dropped is not enough: the catalogue cannot tell a drop from "add a column, fill it, drop the old one", and `{ ...row }.locked` would still read as not locked.

Nor is it enough that the table has no column which the backend does not know, since the values may have moved to another table.

**Fix.** The write waits. A statement that `tx.read` or a row operation makes has only names from the schema. So if Postgres misses one, and not inside a trigger, the backend and the database are out of step, and the write is not at fault.
The handler answers 503, even if the mutator catches the error, and tells `onError` to run `levada generate`. That also covers a renamed table, and a backend that is released before its migration. The app's own SQL is judged as before.

**Test.** The last two cases of `packages/server/test/releases.test.ts`. `renamed.test.ts` now expects the write to wait.

**Cost.** The write, and its client's later ones, are not saved until the backend is released. To avoid the wait, first release a backend whose schema lacks the column.
