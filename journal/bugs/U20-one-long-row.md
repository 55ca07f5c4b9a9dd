# U20. One row of over 256 MiB stopped the sync of every table

**How it showed.** It ended the epoch, and every copy of the next one failed at it until somebody mended the row.

**Cause.** A copy is of all tables or none, and only a single long value had its column hidden.

**Fix.** The copy has the row's table hidden, and the backfill waits at the row. While it does, copies leave out such rows, and it begins again once the row has changed.

**Test.** `TestARowThatIsTooLongIsNamedAndAwaited` now also has another table go on before the row is mended.

**Cost.** A copy cannot end until the backfill has come to that row.

## The commit of such a row

**How it showed.** The commit itself still started a new epoch, so every node copied every table again.

**Found by.** The developer who made the fix above.

**Cause.** One tailer may read the stream as text and another in binary, and both must hide a table at the same commit. A row's length in the stream differs between the two.

**Fix.** The trimmer now knows each relation's column types. It adds up those values whose content has a length that follows from either form: `text`, `varchar`, `char`, `json`, `jsonb` and `bytea`, of up to 32 MiB each.
If they come to over 256 MiB, the row is too long for every tailer. The change is then replaced by a mark, at which the decoder hides that table and has it backfilled. The epoch goes on.

**Test.** `TestARowThatIsTooLongCostsOnlyItsTable` reads one commit in both forms.

**Cost.** Columns that are not synced count too, which can cost a needless backfill of that table. A node that needs a first copy must wait until the backfill has come to the row.

## What is left

**A row that is too long only with its other values,** such as arrays, still starts a new epoch. An array of numerics can be a few kilobytes in binary and 32 MiB as text, so one tailer would deliver what another must hide.
Measuring the cells would settle it, but the whole message would have to wait on disk until the decoder knows which columns are synced. That was not built.

**So does a value or a row that prints as over 1 GB.** There it is Postgres that fails, before it sends the change. These ways past it were tried by hand on Postgres 15 and 17, with a `jsonb` of that size in a commit that also changed another table:

| tried | result |
|---|---|
| reading as text, and in binary | "out of memory" both times, since a `jsonb` is sent as its text |
| a publication without that table, made after the failure | "publication does not exist", since the stream sees the catalog as it was at the commit |
| a column list, which would keep unsynced columns out | Postgres then refuses the app's `DROP COLUMN` and `ALTER COLUMN ... TYPE` of a listed column, and under `REPLICA IDENTITY FULL` every update |
| a publication without that table, made beforehand | the rest of the commit is read |

So a fix is possible, with a publication for each table beside the common one. The error names no table, so a tailer would search for it by reading the commit again, and record the outcome for tailers of the other form.
Every place that changes the publication, the event trigger among them, would have to keep those in step. That was not built. The failure loses nothing and gives no wrong answer, and a mistake in that change could do both.
Since copies are [repaired in place](../1080-repairing-a-copy-in-place.md), it costs the slot and a pause, but not the epoch, as `TestOneLongRowStopsNoOtherTable` requires.

## Text that is no UTF-8

**Found by.** An independent reader of the manual, which admitted it.

**How it showed.** Half a character in an unsynced column of a `SQL_ASCII` database lost the slot, and so stopped every client until a repair. `initdb` makes such a database under the locale C, and there `left(name, 10)` can cut a character.

**Cause.** The stream asked for UTF-8, so Postgres checked every column, and failed at the commit.

**Fix** (internal/pg/upstream/encoding.go). In such a database the stream takes the bytes as they are. The decoder checks the cells that it keeps, and hides a column as it does for a value that is too long.

**Test.** `TestBytesThatAreNoUTF8DoNotEndTheStreamOfADatabaseWithoutAnEncoding`, for both forms of the stream, with a key, an array, JSON and a generated column.

**Cost.** The check moves from Postgres to the tailer, in those databases only.

## A byte that an encoding leaves undefined

**How it showed.** `chr(129)` in an unsynced column of a `WIN1252` database lost the slot. In a column's name, it did so at each write.

**Cause.** As above: Postgres converted every column. We had thought that the tailer would need its own copy of Postgres's tables of conversion.

**Fix** (`cell.Charset`). Every database that is not in UTF-8 is streamed as it is stored. Each of Postgres's conversions to UTF-8 goes character by character, so the tailer asks Postgres once for each character that it meets in a synced cell.

**Tests.** `TestTheStreamConvertsEachCharacterAsACopyDoes`, for five encodings, and `TestAnUnsyncedTextOrANameThatCannotBeConvertedKeepsTheSlot`.

**Cost.** A round trip for each new character of each stream: at most 128, or some thousands in Chinese, Japanese or Korean. Those are always streamed as text, since a binary stream leaves out long values by their stored length.

**What is left.** The value of over 1 GB. `TestAnUnsyncedValueThatCannotBePrintedKeepsTheSlot` shows it, and is expected to fail.
