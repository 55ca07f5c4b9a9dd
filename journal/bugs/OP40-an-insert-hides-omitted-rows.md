# OP40. An insert during a restore hides that the dump omitted a table's rows (open)

**How it shows.** A dump leaves out a synced table's rows, and the app inserts into that table before the restore has made its indexes. `levada resume` takes the dump for whole, and a queued write can reach a new row by an omitted row's id.

**Cause.** Nothing tells that row from one that the dump brought. See [2042](../2042-a-dump-that-omits-rows.md).

**Test.** `TestADumpWithoutATablesRowsIsNoticedThoughTheAppInsertsDuringItsRestore` is expected to fail.
