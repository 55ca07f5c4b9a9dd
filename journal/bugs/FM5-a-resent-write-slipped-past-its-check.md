# FM5 and FM6. A resent write slipped past its check

**Found by.** An independent tester of the fixes to restores. Both were regressions of [CK3's fix](CK3-a-dump-without-an-unsynced-table-drops-writes.md).

**How it showed.** A mutator was applied twice to a table that the dump lacked, after `RESET ALL` or through a chain of deferred triggers (FM5).
One that found its own idempotency key there returned early and was reported saved, and an insert whose trigger met its own row was rejected (FM6).

**Cause.** The list of tables was only in a setting, and the check went behind the waiting triggers only once. Reads did not count. A rejection of row operations stood unless a synced table had stayed.

**Fix.** The queued check carries the list. Any use of such a table counts, and so does any refusal that a trigger can cause. [FL1's fix](FL1-a-deferred-key-reached-a-new-row.md) had already mended the chain.

**Tests.** Two cases of `TestWritesOutwaitTheRestoreOfADumpThatLacksOtherTables`, and one of `TestAWriteOutwaitsTheRestoreOfADumpWithoutAnUnsyncedTable`.

**Cost.** A waiting write that only reads such a table, also by its rule or a foreign key, ends as `unknown`.
