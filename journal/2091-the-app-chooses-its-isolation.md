# 2091. The app chooses its mutators' isolation

**Problem.** Mutators ran at `REPEATABLE READ`, so that a read and a write back lose nothing. But the snapshot comes before any lock that the mutator takes.
We made up for that by reading its SQL. After `LOCK TABLE` it ran again with the lock taken first, and after `FOR UPDATE` it ran as `SERIALIZABLE` for good.
Against an ordinary writer, the last seat was still booked twice, and mutators that locked different rows failed each other. Plain Postgres overbooks at both of those levels, and not at `READ COMMITTED`.

**Decision.** No level gives both guarantees, so `isolation` is required, can be set for each mutator, and never changes. We recommend `READ COMMITTED`, at which locks mean what people expect.
A default would have changed the meaning of existing mutators without a word. A lock that the chosen level would not heed is refused, and the write waits for a release.
That includes `LOCK TABLE` at `SERIALIZABLE`: a plain transaction can take it before its snapshot, but a mutator's claim comes first.

**`tx` must still lose nothing,** since a mutator that is shared with the device cannot take a lock. In plain SQL, 16 clients made 1,600 increments of one row:

| | kept | runs |
|---|--:|--:|
| `READ COMMITTED`, unchecked | 133 | 1,600 |
| `REPEATABLE READ` | 1,600 | 12,410 |
| `READ COMMITTED`, with a check of the row's version, and locking reads after a conflict | 1,600 | 3,161 |

We built the third, but not as planned. These ways to check were rejected on paper:

| check | why not |
|---|---|
| Lock in every `tx.read`. | Readers would block each other, and need the right to update every table that they read. |
| Remember each row's `xmin`. | A role with grants on single columns may not select it. It also changes with columns that were not read, and says nothing of a row that was missing. |
| Remember the read's snapshot, and ask whether the row's writer is in it. | A snapshot lists no subtransactions, and a deleted row has no writer to ask about. |

So `tx.read` remembers the values that it gave. A write of `tx` to a table that was read first locks its row, and compares them. A row that has gone is a conflict, or two mutators would spend one coupon.
An upsert that meets a row which was not read repeats the reads, to learn whether that row has come since. One that meets no row inserts with `DO NOTHING`, and looks again if it lost the race.

After a conflict the mutator runs again, and its reads lock that table's rows. If that does not help, [it locks the table](2410-trying-the-mutator-runtime.md). Eight clients that counted in one new row lost nothing, and no write ran more than three times.

**Cost.** One more statement for such a write. A mutator whose own SQL, trigger or cascade changes a row between its `tx.read` and its write runs twice, since that change could hide another's.
