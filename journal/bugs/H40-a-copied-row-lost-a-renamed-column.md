# H40. A mutator that copied a row lost the value of a renamed column

**How it showed.** After `ALTER TABLE doc RENAME body TO content`, and before the backend's release, `insert("doc", { ...row, id })` followed by a delete of the old row was saved, with NULL for `content`. A row with `private = true` came out as not private.

**Found by.** A tester of the fix of H18, which caused it.

**Cause.** That fix left a column that Postgres no longer had out of the rows of `tx.read`. A getter made the use of the field an error, but a spread or `JSON.stringify` passed over the getter.

**Fix.** The fix of H18 is undone, and its test with it. Such a write is rejected again, and loses nothing.

**Test.** `packages/server/test/renamed.test.ts`.

**Cost.** H18 was open again, until such a write was made to wait.
