# G47. Making a table anew moved its key for good

**How it showed.** A table without a primary key had two unique indexes. A migration made the table anew under its name, and then both indexes. Whichever came first stayed the key, and deployed apps' updates were rejected for lacking its columns.

**Found by.** A tester of the fix of [G40](G40-a-rebuilt-index-moved-the-key.md). The fix of [G1](G1-a-further-unique-index-changed-the-key.md) caused it.

**Cause.** A note kept the table's earlier keys by column number, and so forgot them when another relation took the name. The note after `CREATE TABLE` had no key, and the note after the first index made that the oldest.

**Fix.** The earlier keys are kept by column name, and outlive the relation. Within one relation a name follows a rename, by the column's number. `levada.key_of` chooses from the same list that the next note stores, which includes the last key, so it needs no rule of its own for that key.

**Test.** `TestATableThatIsMadeAnewGetsItsKeyBack`, in one transaction and in two, with the columns in another order, and for a key's column that is dropped and added again. Without the fix it fails.

**Cost.** A table or a column that takes an old name for a new purpose is taken for a rebuilt one: a unique index on the names of an earlier key becomes the key. A primary key or a replica identity overrides that.
