# FO7. A name that is no UTF-8 keeps tailers from starting (partly open)

**Found by.** The developer who fixed [FO6](FO6-a-default-that-is-no-utf8.md), among its siblings.

**How it showed.** In a `SQL_ASCII` database, a synced table gained a column with such a name. The running tailer spelled the name with U+FFFD, and the next one failed with "invalid byte sequence".

**Cause.** The table's note had the name, and Postgres refuses to send that note as UTF-8.

**Fix.** Unlike a constant, a column cannot be left out of a note: the decoder matches the stream's columns by name, and the note follows secret columns through renames.
So `levada.spelled` gives every such text in a shape a spelling in hexadecimal, which is longer than any name can be, and the decoder does the same.
No statement can use that spelling, so such a column is left out, and a table with such a key or partition is hidden, until it is renamed. A type's name disturbs nothing.

**Tests.** illegiblename_test.go.

**Cost.** One more call for each shape. It converts nothing in a UTF-8 database.

**What is open.** The records of sequences and of computed keys send names too, and the node's marks are matched by them and put into `setval`. With a serial column of that name, a real node still did not start.
To pass over such a column would quietly leave its sequence behind after a restore, which is worse than the error.
In `WIN1252`, Postgres cannot convert the stream's own description of the table, so the slot is given up as in [U20](U20-one-long-row.md).
`TestATableIsSyncedBesideAComputedKeyWhoseNameIsNoUTF8` is expected to fail.
