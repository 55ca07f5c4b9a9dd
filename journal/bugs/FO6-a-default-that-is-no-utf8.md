# FO6. A default that is no UTF-8 reached clients as U+FFFD

**Found by.** An independent tester of the fixes.

**How it showed.** In a `SQL_ASCII` database, a column was added with half a character as its default. Clients saw U+FFFD in the older rows.
Our test then showed more: no tailer could start again, and in `WIN1252` such a migration stopped the running one. An enum's label did the same.

**Cause.** A table's note quotes the app's constants. Since the fix for [such text in rows](U20-one-long-row.md#text-that-is-no-utf-8), the stream takes any bytes, and Go's JSON decoder replaces them. Every other connection asks for UTF-8, and so could not read the note.

**Fix.** No such constant enters a note (`levada.legible`). A new column is backfilled, and so stays hidden until its rows are mended, as for the same byte in a row.
A default counts as unforeseen, a predicate and a bound as unknown, and a label is left out.

**Tests.** `TestADefaultThatIsNoUTF8IsNotServed`, `TestALabelABoundOrAPredicateThatIsNoUTF8DisturbsNoRow`, `TestARowWithALabelThatIsNoUTF8HidesItsColumnUntilTheLabelIsRenamed`.

**Cost.** One more call for each constant in a shape. It converts nothing in a UTF-8 database. A backfill now tests enums as it does text; without that, it began again for ever at a row with such a label.

**What is left.** Such a byte in a name ([FO7](FO7-a-name-that-is-no-utf8.md)).
