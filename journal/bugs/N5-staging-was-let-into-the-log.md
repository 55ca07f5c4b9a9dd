# N5. A staging node was let into production's log

**Found by.** The review of b9051ec.

**How it showed.** Production stopped syncing at its next restart of a tailer.

**Cause.** Staging was a copy of production, with its identity.

**Fix.** See [L4](L4-copy-of-the-database-stopped-the-sync.md).

**Test.** `TestANodeOfACopiedDatabaseIsRefusedTheOriginalsLog`.

**Cost.** None beyond that.
