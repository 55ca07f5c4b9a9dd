# CK3. A dump without an unsynced table drops the writes that waited

**Found by.** The black-box check, in its scene `dumps` (seeds 1470127 and 1470128), whose dumps leave out the check's own history.

**How it showed.** In each run, over 100 writes that were made after the tables were gone ended as `unknown`, and were never applied. At `ba107268` such writes were saved.

**Cause.** The fix of [OP3](OP3-a-table-that-outlived-the-ledger.md). A mutator may have written any table that the restore leaves, so every client id expires, and nothing that was sent is sent again.

**Fix** ([1510](../1510-run-a-doubted-write-again.md)). Clients send those writes again, marked as doubted. Postgres rolls one back at its commit if it has used a table that the restore left.

**Tests.** `TestAWriteOutwaitsTheRestoreOfADumpWithoutAnUnsyncedTable`, `TestWritesOutwaitTheRestoreOfADumpThatLacksOtherTables`, and one in restored-table.test.ts.
The scenes `dumps` and `lacking` no longer make the history's tables anew, so their clients hear `client_expired` where they heard `ledger_behind`.

**Cost.** Two optional fields in the protocol. A doubted write shares no transaction, and takes another round trip. Other writes cost what they did.
It takes the new client: an earlier one still ends its sent writes as `unknown`. What remains is [CK9](CK9-a-waiting-write-to-a-table-that-the-dump-lacks.md).
