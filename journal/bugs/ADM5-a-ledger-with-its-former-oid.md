# ADM5. A whole dump on a second fresh server held every queued write

**Found by.** An independent tester of restores.

**How it showed.** `levada resume` said that a table was replaced and the ledger was not.

**Cause.** Fresh servers count OIDs alike, so the restored ledger had its former OID, while a later table did not.

**Fix.** On another server, the ledger is new if the count of restores says that a dump has come. `pg_upgrade` and a copy of files leave that count alone.

**Tests.** `TestWritesWaitFromARestoreUntilResume`.
