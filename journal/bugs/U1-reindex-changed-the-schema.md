# U1. REINDEX CONCURRENTLY changed the schema twice

**Found by.** The review of b9051ec.

**How it showed.** If the tailer looked at the catalog in the middle of `REINDEX CONCURRENTLY`, every node went through two needless
migrations. No row was wrong. `TestHarmlessDDLChangesNoSchema` failed whenever a look fell into that moment.

**Cause.** A column was marked `Keyed` if it was in any unique index but the primary one. While Postgres rebuilds the primary index, the
table has a second unique index on the same columns, so the key's columns gained the mark and then lost it.

**Fix.** A column of the table's key is never `Keyed`. The mark only limits updates, and no update can change a key. `levada doctor`, which also
reads the mark, now counts the key's columns itself.

**Test.** `TestALookHalfwayThroughAReindexChangesNoSchema` holds the rebuild at that step with an open writer, so it does not depend on chance.

**Cost.** `levada doctor` now also warns of a narrowing search on a text primary key, as it did for other unique texts.
