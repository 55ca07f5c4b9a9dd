# U14. Two citext keys that only Postgres tells apart stopped all sync

**Found by.** The review of b9051ec.

**How it showed.** With an ICU older than Unicode 11, a client inserted a Georgian letter and its capital. The node took its copy for damaged, and each new copy failed.

**Cause.** Levada lowercased by Go's tables, whatever the database knew.

**Fix.** The shape of a citext column has what the database makes of one capital from each version of Unicode. The type's `fold` then lists the capitals that are newer than the database, and node and clients leave those alone.

**Test.** Those of [S7](S7-final-sigma.md).

**Cost.** On such a database, `fold` is some hundred bytes longer, and older clients do not understand it.

**What is left.** A C library whose tables follow no version of Unicode could still disagree. Two rows with one key then still stop the copy of all tables.
