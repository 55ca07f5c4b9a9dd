# O108. WAL that was removed by hand stopped sync for good

**How it showed.** After `pg_archivecleanup` of `pg_wal`, or `pg_resetwal`, no tailer worked again. Each blamed another process that did not exist.

**Found by.** A tester of the operator's tools.

**Cause.** There were two. Postgres still calls such a slot reserved, and only the stream's error says that its WAL is gone. And a tailer that did not find its own stream listed as the slot's holder took the slot for busy, without reading why the stream had ended. That hid every early error.

**Fix.** The tailer reads that stream to its end, and treats its error as it does a later one. A missing segment of WAL ends the epoch. `TestRemovedWALStartsANewEpoch` shows it.

**Cost.** Every node copies again, which nothing could spare. `levada doctor` cannot see this state, but a tailer now mends it.
