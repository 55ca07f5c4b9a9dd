# H18. Dropping an unused column rejects every mutator that reads its table (open)

**How it shows.** After `ALTER TABLE item DROP COLUMN legacy`, and until the backend is released with a new schema, each mutator that calls `tx.read` on `item` without a `select` is rejected with SQLSTATE 42703. The same query goes on working on clients.

**Found by.** A tester of the clients.

**Cause.** `tx.read` lists every column of the backend's generated schema.

**What failed.** We ran such a mutator again, and left the missing columns out of its rows. A getter made each use of such a field an error. That lost data (H40), so it was undone.
Doing so only for a column that was really dropped is not enough: the catalogue cannot tell a drop from "add a column, fill it, drop the old one", and `{ ...row }.locked` would still read as not locked.

**What is left to try.** A getter that is enumerable, so that every copy of the row throws, and only reads of single fields work.

**Test.** `packages/server/test/h18.known.ts`.
