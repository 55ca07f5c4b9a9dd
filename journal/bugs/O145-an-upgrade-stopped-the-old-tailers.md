# O145. An upgrade stopped the last release's tailers

**How it showed.** Once one new node had started, no tailer of the last release could take the slot: "each EXCEPT query must have the same number of columns". After a rollback, sync stopped for good at the next restart.

**Found by.** A tester of the fix of [U80](U80-a-starting-backup-taken-for-a-standby.md), which caused it.

**Cause.** That fix added a column to `levada.standby`, which the last release reads with `select *`.

**Fix.** The process id is in a table of its own, `levada.sole_sender`.

Tailers of both releases can now take turns under one epoch, and that showed two more faults. Both came from `row.Schema.Stored`, which [O10's fix](O10-a-backup-brings-back-its-rules.md) added, and which counted when two schemas were compared.

- A commit that changed only that field made a new schema for a new tailer, and none for an old one. Their schema numbers would have parted.
- An old tailer stores its state without the time of the last `levada apply`. A new node took the difference for a migration that the tailer had yet to follow, so it could not copy the database.

The state now keeps the field as it was when its schema was numbered, so the field alone makes no new schema. Every change of tables or rules does make one.
Merely to leave the field out of the comparison lost: a copy and the stream then had different texts for one schema.

**Tests.** The three in `internal/upstream/lastrelease_test.go`. A rollback of one node and of all was also run with the real last release.

**Cost.** An old tailer neither passes the configuration on nor notes which tables clients write. So for what happens in its turn, a restore is handled as the last release did. After such a turn, nodes may not know when the configuration was applied, until the next apply or epoch.
