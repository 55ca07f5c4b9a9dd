# DV1. A `local()` aggregate gave the node's total

**Found by.** An independent tester of the TypeScript client.

**How it showed.** Beside `count(q.todo)`, the same count with `local()` was 1,000 on a device with ten rows.

**Cause.** Both have one name on the wire, so the local one found the node's row for the other.

**Fix.** An aggregate in a local query reads none of the node's rows. The Go client has no local queries.

**Tests.** "a local count is of the device's rows, also beside the same count from the node" in packages/client/test/aggregates.test.ts.

**Cost.** None.
