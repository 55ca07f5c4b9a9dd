# OP14. A queued mutator stored a lost id that had become a new row's

**Found by.** The project's own review of [1320](../1320-a-write-carries-its-basis.md).

**How it showed.** After a restore, a mutator put a lost book's id into a column without a foreign key. The row then pointed to a new book.

**Cause.** The check looked only at the suspect's row and table, and such a write touches neither.

**Fix** (`levada.stores_lost_id`). At its commit, a doubted mutator's own rows are read. Its locks name their tables, and `xmin` the rows. A column that a declared query or a rule joins is judged as for row operations.
In any other column, also as a text or within an array or JSON, the number is refused if a lost row may have had it and a new row has it.

**Tests.** `TestAQueuedMutatorStoresNoLostIDWithoutAForeignKey`, and more cases in `TestAWriteFromALostHistoryReachesOnlyTheRowsThatTheBackupHas`.

**Cost.** Such a mutator may scan the tables that it has written. An amount that equals a reused id is refused, and so is a mutator that has such a number and writes a table that Levada's role may not read.
Neither refusal happens if the sequences are moved on before the app inserts.

**Turned down.** Refusing a number in an undeclared column because a row may get it later. If every data folder is lost too, that is every number above the backup's highest id, and nothing tells it from an amount.

**What is left.** That case, and row operations, whose numbers are judged only in keys, foreign keys and declared joins. The write that stores the lost id 1 and the write that stores the amount 1 are the same bytes, so a refusal
of the first refuses the second. `TestAQueuedWriteStoresNoLostIDInAnUndeclaredColumn` shows both, and is expected to fail.
