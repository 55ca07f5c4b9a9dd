# H436. A forged hint left out a column that the mutator had set

**How it showed.** A mutator set `held: true`, a column that the backend's schema did not have yet. An honest client's write waited for the release. A client that called `held` a relation, and had the same value in its arguments, was saved without it. No release had this.

**Found by.** A tester of the fix of [W162](W162-a-queued-row-with-a-dropped-column.md), which caused it.

**Cause.** The backend believed any hint for a field whose value was in the arguments. A false name in `columns` did the same for an unchanged field.

**Fix** (packages/server/src/passed.ts). The node lists the synced columns for a table with relations too. No hint counts if that list is missing, or if the field's own name, but for case and underscores, is that of a synced column which the backend does not know.

**Test.** packages/server/test/forged-hints.test.ts.

**Cost.** A row with a relation that is named like such a column waits for the backend's release, as it did before there were hints.

**What a hint can still do.** It can leave out a field that is in no schema of the backend's and is named like no such column: a misspelling in the mutator, or a new column under a quite different name in Drizzle. Such code does not pass the type check, and fails for every honest client.

That is a known bug, which packages/server/test/h436.known.ts shows.
