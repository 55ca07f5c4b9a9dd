# W40. A ban, or an update of a shared row, did not stop a write that was under way

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A post had passed its rule, and its commit was slow. Meanwhile its author was banned, or its board was closed. The post was saved after that had committed.

**Cause.** The fix of [W17](W17-a-write-outlived-its-right.md) relied on locks alone. A `not exists` has no row to lock, and a row that many users rely on can be locked only against deletion.

**Fix.** Each operation notes the columns by which a rule with a subquery has held (`levada.rely`). The write then ends in two steps (internal/write/granted.go).

1. It runs its deferred triggers and constraints. If an operation changes what some write rule's subquery reads, the write then takes one advisory lock, so of two that ban each other the later sees the earlier.
2. It judges the rules again, with a new snapshot, and commits.

A write that takes away its own right fails that as well: it leaves a team, or its trigger fills a quota that the rule reads. No snapshot shows others' commits without the write's own changes.
So a write that fails runs again at once, firmly. A real revocation then fails the first check. Otherwise each operation locks all that an `exists` finds against any change, and only each `not exists` is judged again, over others' rows.

**Tests.** e2e/lapsed_test.go. The tests of W17 and W70 are unchanged.

**Cost.** A write under such a rule has two more statements, in the same round trip, and one of them runs the rule. One that takes away its own right runs twice. Writes that change what a rule's subquery reads commit one at a time.
The deferred triggers of such a write now count as one statement, which may take 15 s.

**What was not done.** A revocation by the app can still commit in the microseconds between the last snapshot and the write's commit record. The result is that of the write coming first. Closing that
needs a lock which the revocation waits for. `FOR SHARE` on a busy board lets overlapping writes put off its update for ever, and a lock on the table of bans stops all writes behind any open transaction or vacuum there.

**The attack on the fix.** Cascades, rules that read their own table, partitions, and leaving a team were all saved. A write of 8,000 rows held the advisory lock for about 20 ms. Four things broke:

- **A write passed the last judgement by its own rows.** A member added a second membership for itself, the first was deleted while the write went on, and the write was saved. Before W40's fix, that deletion had waited.
  The fix of [W90](W90-a-trigger-grants-the-right-again.md) covers this, and triggers that do the same.
- **A firm write passed by a row that was gone.** Its rule read a default, and so was tested only in `RETURNING`. The lock waited for the revocation and found nothing, and the test without a lock then used the statement's old snapshot.
  Such a write now runs once more, with a new snapshot. Only that run accepts a row which it cannot lock, as it must if its own `BEFORE` trigger changes that row, to number issues for example.
  A revocation during that last run does not stop it. That was [W102](W102-a-row-that-could-not-be-locked.md): the statement's snapshot shows the old row either way, and a later one also shows what the write's own triggers have taken away.
- All notes went to one setting, which each note copied. Deleting 200 rows of 32 KB, whose rule read that text, took 6.6 s, and 700 did not end. The notes now fill pages, and 700 take 0.7 s.
- `SET CONSTRAINTS ALL IMMEDIATE` also checks each statement inside a deferred trigger at once, so a trigger that inserted a child before its parent rejected a good write. If the early run fails for a constraint or a `RAISE`, it is now undone
  and left to the commit. Such a write's deferred triggers run twice, the second time after the last judgement, so a ban that commits during them does not stop it.
  That was [W101](W101-triggers-ran-after-the-last-look.md). Postgres has no command that runs deferred triggers and leaves what they queue deferred.
