# O34. A restore by `psql` that pauses is taken to have ended

This bug is open.

**How it showed.** A dump was piped into `psql`, and the pipe stalled for six seconds before a unique index. A write that breaks that index was saved, and the restore then failed to make the index and the publication.

**Found by.** A tester of the fix of [O2](bug-O2-writes-into-a-half-restored-database.md), whose entry names this gap.

**Cause.** One quiet second counts as a restore's end. A paused `psql` is an idle session like any other, and a finished dump need not have a publication.

**What was considered.** Nothing was built. Waiting a minute while the publication is missing would only move the limit, and would cost every restore of a dump without the publication that minute. Waiting until it comes could be for ever. A fix needs the operator to say when such a restore has ended.

**Test.** `TestNothingIsWrittenWhileARestoreByPsqlPauses` is expected to fail.
