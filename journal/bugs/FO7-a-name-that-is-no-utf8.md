# FO7. A column whose name is no UTF-8 keeps tailers from starting (open)

**Found by.** The developer who fixed [FO6](FO6-a-default-that-is-no-utf8.md), among its siblings.

**How it shows.** In a `SQL_ASCII` database, a synced table gains such a column. The running tailer spells the name with U+FFFD, and the next one fails with "invalid byte sequence".

**Cause.** The table's note has the name, and Postgres refuses to send that note as UTF-8.

**Why it is open.** Unlike a constant, a column cannot be left out of a note. The decoder matches the stream's columns by name, and the note follows secret columns through renames. An escaped spelling in all those places was not built.

**Test.** `TestATailerStartsBesideAColumnWhoseNameIsNoUTF8`, which is expected to fail.
