# DV10. A pending delete moved a count that never had its row

**Found by.** An independent tester of the TypeScript client.

**How it showed.** A count of messages with no receipt went from 10 to 9 and back, when a listed message that had a receipt was deleted.

**Cause.** Both clients judged an aggregate's `exists` by the held rows, but a node sends no evidence for an aggregate.

**Fix.** A row moves an aggregate only if the held rows decide whether it matches, both before the pending writes and after. A missing witness counts only if a complete query would have brought it:
one of the child's table, or a list that has the row with that relation or under the same `not exists`.

**Tests.** "a pending write moves a count only if the device can tell whether its row is counted" in packages/client/test/shown-aggregates.test.ts, and `TestAPendingWriteMovesACountOnlyIfItsRowIsKnownToBeCounted`.

**Cost.** Without such a query, as after a reload offline, the aggregate keeps the node's value until the write is saved. With one, each change beside pending writes reads that list again. This was not measured.

**A sibling.** A `min` or `max` kept a value that a pending write had taken away, as did a sum its NaN. Both clients now answer such a group from the held rows, and call the query `partial` unless those rows prove the answer.
So `fetch` waits for the write. testdata/lost-best.json has the cases, which both clients run.
