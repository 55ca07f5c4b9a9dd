# G150. The trigger for generated columns made serializable inserts conflict

**How it showed.** Two of the app's own `SERIALIZABLE` transactions that only inserted into a small synced table with a generated column failed each other with 40001. With a third, queries of that column were `migrating`, although nothing was migrated.

**Found by.** A tester of the core.

**Cause.** `levada.emit_generated` reads its row back by `ctid`, in the app's transaction. For a table of a few pages Postgres planned a sequential scan, which counts as a read of the whole table. When that read itself failed with 40001, the trigger sent a message without values, and the column was filled again.

**Fix.** The function turns sequential scans off and scans by `ctid` on, whatever the session has set. Fetching a row that the transaction wrote itself takes no predicate lock. JIT is off too, since the function's scan of the one row of `levada.meta` now looks costly enough to compile.

**Test.** `TestTheTriggerMakesNoSerializableInsertsConflict`.

**Cost.** Three more settings at each call of the trigger.
