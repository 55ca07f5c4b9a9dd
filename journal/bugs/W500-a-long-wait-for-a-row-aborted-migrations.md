# W500. A write's long wait for a row aborted the app's migrations

**How it showed.** A migration updated a table's rows for 2 s or more, and then altered that table in the same transaction. If a client wrote one of those rows meanwhile, Postgres aborted the migration for a deadlock, in five runs of six.

**Found by.** A tester of [the fix of G303](G303-a-write-never-gets-a-hot-row.md), which caused it. It was never released.

**Cause.** That fix let a write wait for a row for 5 s. The write held no other row, but it held the table's lock. Postgres looks for a deadlock once, after a session has waited for a second, and the write's look found none.
When the migration then asked for the table, its own look found the cycle, and so it was the victim. With the usual wait of 500 ms, the write always leaves first.

**Fix.** The fix of G303 is undone, so that bug is open again. No wait for a row can do without the table's lock.

**Test.** The tester's script aborts none of six migrations now. The project has no test of its own for this, since the code that caused it is gone.
