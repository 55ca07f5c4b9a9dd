# 1085. Trying the repair from outside

A [repair](1080-repairing-a-copy-in-place.md) trusts every row whose `xmin` is old. So the question was what can change a table's contents, or who may see them, without writing its rows.
`e2e/gap_test.go` tries that with built binaries, two nodes and Go clients. SQL is the judge. It found no wrong row and no leak.

| while there is no slot | why it holds |
|---|---|
| A partition is exchanged for an old table; enum labels or two columns swap names; a column is added again with a default | The catalog shows it, so the table gets a new birth and comes whole. |
| Rows are updated, and then frozen, vacuumed in full and clustered | Postgres keeps their `xmin`. |
| Truncation, a dropped partition, changed keys | The comparison of keys finds the deletes. |
| A prepared, a nested and a large transaction span the last mark | They hold its horizon back. |
| An apply tightens a rule and withdraws a column, and secrets are then written | The schema comes first, in the same version. |
| A dump is restored in place, or only its rows | The seal ends the epoch before any repair. |
| A row changes and changes back, and a client that saw the change moves to a node that was stopped throughout | Every written row gets a later version. |

The first three ran with the event triggers, and with polling.

## What changed

- **A second loss amid a repair** was handled rightly, but the nodes first waited 3 s for a log that could not come. They now ask Postgres, as at the first loss.
- **No test had busy writers cross a new epoch with their replicas any more,** since the tests that did now keep the epoch. `TestANewEpochKeepsReplicasAndPendingWrites` has the old assertions.
- **The follower's test sink** had come to accept a row given twice at any time. It now does so only after a repair.

## What is left

Only the stream shows that `levada.synced` alone was emptied and refilled. In a gap that is noticed by its notes' numbers, which later notes can raise again. This was read, not run, at first.
When it was run, **it leaked, and with the slot too**: the new epoch served the restored, looser rules, because the time of the last apply is in another table, which had not gone back. A node now also compares the two tables, and closes the tables that differ. In a gap, a note is known by its number and its transaction.
No fault of the lab begins an epoch any more, so that is not tried under its load.
