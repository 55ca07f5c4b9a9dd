# U22. A backfill lost a row whose commit was not yet visible

**Found by.** The review of b9051ec.

**How it showed.** An insert waited for a standby under `remote_apply` while a backfill began. The row was missing from the copy for ever.

**Cause.** The commit came before the shadow table's birth in the stream, and after the backfill's snapshot in what Postgres shows.

**Fix.** That of [U6](U6-writer-open-across-alter-type.md): a transaction keeps its locks until it is visible.

**Test.** `TestABackfillOutlastsACommitThatNoSnapshotShowsYet`.

**Cost.** As for U6.
