# TQ1 and TQ6. A key that was away between two looks lost rows

**Found by.** An independent tester of operations.

**How it showed.** With polling, one migration dropped a key, shifted its values and added it again. A table that was being backfilled ended with one row of five (TQ1). For a served table, every node gave up its copy as damaged (TQ6).

**Cause.** A key with the same columns counted as unique throughout. But the stream had duplicates of it, and a later change of one took the place of the other.

**Fix.** A shape lists what keeps its key unique: indexes, their constraints and their files (`levada.keepers`). If two looks share none, the note is late, and the table is backfilled.
An event trigger that may follow such a migration leaves the note to the tailer. A row with NULL in its key, as while `NOT NULL` is away, also hides its table.

**Tests.** `TestAKeyThatWasNotUniqueBetweenTwoLooksHasItsTableBackfilled`, and for the opposite `TestAKeyThatStaysUniqueUnderANewIndexHidesNothing`.

**Cost.** One kind of upkeep leaves nothing to share, and has its table backfilled ([FO4](FO4-a-concurrent-reindex-hides-a-table.md)).

**What failed.** An exact note cannot give the table up in time, since its transaction's duplicates come before it in the stream.
