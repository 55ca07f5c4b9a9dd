# H109. A relation with a name of its own was sent as a column

**How it showed.** A row of `related("comments", count, "commentCount")` was saved whole, and the write was rejected for having no column `commentCount`.

**Found by.** A tester of the clients.

**Cause.** A write left out only the fields that are named like a relation of the schema. It cannot leave out every unknown field, since one may be a column that is newer than the app, or a misspelling.

**Fix.** `related` notes each such name with the schema's table, and a write leaves those out as well, unless the schema has a column of that name.
A mark on each row would have been lost in JSON, and would have made serializers refuse the rows of every such query.

**Test.** packages/server/test/whole-rows.test.ts.

**Cost.** None.

**In a mutator's arguments.** A backend knows the names only of the queries that it has built, and the client cannot leave such a field out of the arguments, since the mutator may read it.
So the client names those fields beside the arguments, as [W162](W162-a-queued-row-with-a-dropped-column.md) describes. The test is packages/server/test/passed-rows.test.ts.
