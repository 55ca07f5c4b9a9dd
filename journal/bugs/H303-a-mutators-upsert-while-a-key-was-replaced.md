# H303. A mutator's upsert was rejected while a key was replaced

**How it showed.** Between `DROP CONSTRAINT doc_pkey` and `ADD PRIMARY KEY`, a `tx.upsert` of a new row was rejected for good with SQLSTATE 42P10.

**Found by.** A tester of the clients.

**Cause.** The fix of [G3](G3-writes-rejected-while-a-key-is-replaced.md) made that error wait on nodes, but not in `@levada/server`.

**Fix** (packages/server/src/failure.ts). If the `ON CONFLICT` of `tx.upsert` finds no key, the handler answers 500, and the node tries again for a while.
In the app's own SQL that error is far more often a mistake, and still rejects the write at once.

**Test.** packages/server/test/upserts.test.ts.

**Cost.** If `ON CONFLICT` can never use the table's key, as with `WITHOUT OVERLAPS`, the write is rejected as `gave_up` after 30 s or more, where it was rejected at once.
