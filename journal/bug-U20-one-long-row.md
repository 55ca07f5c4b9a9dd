# U20. One row of over 256 MiB stopped the sync of every table

**How it showed.** It ended the epoch, and every copy of the next one failed at it until somebody mended the row.

**Cause.** A copy is of all tables or none, and only a single long value had its column hidden.

**Fix.** The copy has the row's table hidden, and the backfill waits at the row. While it does, copies leave out such rows, and it begins again once the row has changed.

**Test.** `TestARowThatIsTooLongIsNamedAndAwaited` now also has another table go on before the row is mended.

**Cost.** A copy cannot end until the backfill has come to that row.

**What is left.** The commit of such a row, or of a value that prints as over 1 GB, still starts a new epoch. Postgres fails on the second whatever its reader does, unless each table has a publication of its own. For the first, leaving values
out of the stream was considered, but a tailer that reads text and one that reads binary would leave out different ones.
Hiding only the row's table has the same flaw: whether a row is too long is judged by its bytes in the stream, so the two tailers could give one version different schemas. It would need a measure of the synced cells alone, taken while the row passes.
