# W100. A write's own trigger could lift the ban that should have stopped it

**How it showed.** A trigger deletes a user's ban whenever that user posts. A post passed its rule, a ban committed, and the trigger deleted the ban. The write's last judgement found nothing, and the post was saved.

**Found by.** The developer who fixed [W90](bug-W90-a-trigger-grants-the-right-again.md).

**Cause.** There was no row to lock when the rule was tested, and a transaction cannot see a row that it has deleted. No snapshot shows others' commits without the transaction's own changes.

**Fix** (internal/write/witness.go). Another transaction does have that view.

1. A write compares Postgres's count of the rows that it has updated or deleted, at its start and at its end, in the tables that its rules read under a `not exists`. Under a second `not exists`, inserts count too. A `TRUNCATE` shows by the table's new file.
2. If the count has grown and somebody has committed meanwhile, the write runs again, firmly. A ban that stopped the first run now fails the check.
3. That run waits before its last judgement, while a second connection, the witness, looks for its bans among the committed rows. Whatever the write has lifted had committed by then, and the last judgement sees any later ban.

A write may also lift an old ban on purpose, and then post. The witness finds that ban too, so the write runs a third time. If the witness then finds the same versions of the same rows, they were there before that run's check, and it commits.

This closes two more holes that we saw on the way. A firm run passed over a new ban that its trigger had merely updated, as if it were its own. And it could not judge a `not exists` under another, so such a run now always has a witness.

**Tests.** `TestABanStopsAWriteWhoseTriggerLiftsIt` commits a ban during each run in turn, for five triggers, immediate and deferred. `TestAWriteMayLiftAnOldBanAndRelyOnThat`.

**Cost.** A write under a `not exists` has two more small statements, in the same round trip. On a busy database, one that also updates or deletes rows of that table runs twice, as when a post may be edited only while it has no replies.
The second run holds its locks for two more round trips. A node has one connection for witnesses, beyond those for writes, so they take turns. Postgres ends a run whose node leaves it waiting for 5 s.
In one run on a busy machine, twelve users whose trigger counted each post in such a table saved 3,900 writes in 5 s in place of 4,200.
A trigger that truncates the table keeps the witness out, so its write was saved only at a moment when nobody else committed, until [G23](bug-G23-writes-waited-for-a-quiet-moment.md).
With `track_counts` off, every write under a `not exists` is treated as one that has changed the table.

**What was rejected.** A lock on the table of bans for the second run would stop the app's own writers, and wait behind any vacuum there. Under `REPEATABLE READ` the trigger cannot see the new ban, but neither can the last judgement.
