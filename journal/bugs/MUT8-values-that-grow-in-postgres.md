# MUT8. Through a mutator, 110 KB made Postgres take 1.3 GB

**Found by.** An independent tester of writes.

**How it showed.** `tx.insert` stored 10,000 times `"1e131071"` in a `numeric[]`, and failed only when the row was weighed. The backend answered 500, so the node kept running it. A key of 200,000 characters was saved. U+0000 was `mutator`, where a row write's is `bad_write` (MUT10).

**Cause.** A node bounds a row write's values as it parses them. A mutator's values never pass a node.

**Fix.** The backend has the same bounds (expansion.ts), and its answer says `unfit`, which the node turns into `bad_write`. The node's plan gives the widths of arrays of `char(n)`, which the backend's schema lacks. An allocation of over 1 GB now rejects the write.

**What failed.** Referring the values to the node would keep one copy of the logic, but would run every mutator that writes a number twice.

**Tests.** packages/server/test/worst-values.test.ts gives each value to both kinds of write.

**Cost.** One scan of each number and range. The bounds are written twice, in Go and in TypeScript.
