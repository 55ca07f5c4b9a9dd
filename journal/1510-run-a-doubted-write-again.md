# 1510. Run a doubted write again, and look at what it wrote

Replaced by [2020](2020-postgres-holds-a-write-inside-its-claim.md).

**The problem.** A restore in place takes the ledger back, and leaves the tables that its dump lacks. Those may have writes that the ledger has lost, so every sent write ended as `unknown`
([CK3](bugs/CK3-a-dump-without-an-unsynced-table-drops-writes.md)). Nearly all had only waited.

**The choice.** The restored tables certainly lack the write, so to apply it to them is right whether or not it ran before. The client sends it again with a mark, and a deferred trigger reads the transaction's locks.
If it has [read or written](bugs/FM5-a-resent-write-slipped-past-its-check.md) a table that stayed, it is rolled back and ends as `unknown`. So does one that fails, since it may have met its own earlier row. Nothing rests on a node's memory, or on timing.

- The ids still expire, and the error has a new field in place of `resend_from`. So an earlier client, which would send no mark, sends nothing again.
- If no synced table has stayed, the ledger is in step with all that a client sees. The error then has `lost_from`, and nodes vouch for the expired ids, so temporary ids stay usable.
- For row operations only synced tables count, as they always did in an app without mutators. Otherwise one audit trigger would cost every waiting write.
  The price is that such a trigger runs twice, for a write that had been committed and not yet reported. Its row is inserted twice too, with the restore in between. That was the bug [CK7](bugs/CK7-a-trigger-writes-twice-after-a-restore.md).
- The mark is understood from this release on. A node of an earlier release, or an earlier release's tab that takes over the queue just then, ignores it ([CK6](bugs/CK6-an-earlier-release-ignores-a-doubt.md)).

[1570](1570-at-most-once-before-every-waiting-write.md) has since reversed the last two points.

**Options that were weighed, and not built.**

- *Keep the ledger where no dump replaces it.* `pg_dump` takes every table that an ordinary role can make. A new large object for each write would survive, at a cost to all writes.
- *Rebuild the last ledger from a node's copy and the slot.* That would also save the waiting writes to tables that stayed. But the restore drops the publication first, and a tailer may then replace the slot. It would work only by luck.
- *Have the client say which writes it first sent after the seal broke.* A node would have to tell it in time, and a node that dies does not.
- *Record which tables mutators write.* Every mutator would read its locks, and the record would need a place that no dump replaces.

**Numbers.** In the scene `dumps`, seed 1470127, 385 writes waited through three restores, and none ended as `unknown`. Before, over 100 did in a run.
