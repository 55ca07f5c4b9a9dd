# FG3. An unsynced table's record lagged without limit

**Found by.** An independent tester of restores.

**How it showed.** A slot was lost across a restart, and the app updated its latest customers. Queued tasks for those were rejected, though no commit was lost.

**Cause.** The customers' sequence was sampled only when a table that refers to them got a row. For later customers, the rows' age decided.

**Fix.** The tailer also samples such sequences once a second, after a delivery. It follows foreign keys through any number of unsynced tables.

**Tests.** `TestAQueuedWriteRefersToARowOfTheBackupThatNoInsertShowed`.

**Cost.** One more query a second, which commits only if a sequence has moved. Age still decides for a row of the last second, or one that was made while Levada was stopped.
