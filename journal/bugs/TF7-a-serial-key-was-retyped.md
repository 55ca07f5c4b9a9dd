# TF7. Queued inserts were rejected once their key was `numeric` or text

**Found by.** An independent tester of clients.

**How it showed.** A migration retyped a serial key and its foreign key, and kept the default. A queued parent was `bad_write`, and its child `missing_id`.

**Cause.** Only an integer column could have Postgres make an id, or take one within the same write.

**Fix.** So can a `numeric` or text column. The made key must spell an integer exactly, since later writes name the row by that integer. One such as `007` or `1.5` is refused ([LG1](LG1-a-made-key-that-is-no-integer.md)).

**Test.** `TestAQueuedInsertGetsItsIDOnceItsKeyIsRetyped`.

**Cost.** None for integer keys, whose SQL is unchanged.
