# W100. A write's own trigger could lift the ban that should have stopped it

What is left is now a limit, since [Postgres alone does the same](../0927-forbidden-when-the-rule-is-unsure.md#what-postgres-does-too). The rest of this entry is from before that.

We built a fix, and undid it because the bugs that it caused were worse. The two cases of a second run [have since been mended](W100-a-second-run-missed-a-ban.md), but for a write that bans its own user and updates the new ban.

**How it shows.** A trigger deletes a user's ban whenever that user posts. A post passed its rule, a ban committed, and the trigger deleted the ban. The write's last judgement found nothing, and the post was saved.

**Found by.** The developer who fixed [W90](W90-a-trigger-grants-the-right-again.md).

**Cause.** There was no row to lock when the rule was tested, and a transaction cannot see a row that it has deleted. No snapshot shows others' commits without the transaction's own changes.

Two more cases have the same cause. A write that takes away its own right, or changes a row that grants it while others commit, runs a second time, firmly, and its last judgement then passes over its own rows.
So that run misses a new ban which the write has merely updated. It also cannot judge a `not exists` inside another, as in "no ban that has no pardon", and misses any ban under such a rule. That last case needs no trigger.

**Tests.** The three in e2e/known_w100_test.go commit a ban during each run of a write in turn, and are expected to fail.

**What we built** (3aa084c1, 273f8338, 2ef91726 and 20767053). Another transaction does have the missing view.

1. A write compared Postgres's count of the rows that it had changed, at its start and at its end, in the tables that its rules read under a `not exists`.
2. If the count had grown and somebody had committed meanwhile, the write ran again, firmly.
3. That run waited before its last judgement, while a second connection, the witness, looked for its bans among the committed rows.
4. If the write's own lock kept the witness out, it ran once more, and first locked all those tables against writers.

The tests above passed with that.

**What it broke.** G60 was found by the developer who fixed G22. All the others were found by testers of that fix, in two rounds.

- [G22](G22-witnessed-writes-went-one-at-a-time.md). Under "a post may be edited while it has no reply", edits went one at a time across the cluster, 15 to 20 times slower. Its repair brought back a third of the rate, and left [G60](G60-a-joined-ban-holds-the-turn.md).
- [G23](G23-writes-waited-for-a-quiet-moment.md). Two kinds of write waited for a moment when nobody else committed. Step 4 was part of its repair.
- G24. A banned user's write was saved over a second after the ban, if its node was paused after the witness had looked and the `not exists` had a subquery of its own. No trigger had lifted that ban.
- G25. An instant `ALTER TABLE` froze its table for 3 s, also for the app's own readers. The write waited for its witness, the witness for the migration, and the migration for the write, which Postgres cannot see as a deadlock. That took no trigger and no fault.
- G26. The app's own transactions failed with `deadlock detected`, when a trigger strengthened the lock of step 4.
- G27. That lock waited behind any vacuum or open transaction on another table of the rule, so the write stalled, and each attempt held up the app's writers for 500 ms.
- G28. Two more kinds of write waited for a quiet moment: one whose trigger locks the written table, and one whose role may not take the lock of step 4.

**Why it was undone.** Those bugs hit ordinary rules and the app's own transactions, and each repair had brought new ones. This bug needs an unusual trigger or rule, and a ban that commits during the write.
The witness is gone, and with it G22 to G28 and G60. An upgrade drops its table and functions. A write is one round trip again, and never waits for its node in mid-transaction, which `TestAWriteThatChangesTheBansCommitsWithoutItsNode` guards.
The fixes of [W101](W101-triggers-ran-after-the-last-look.md) and [W102](W102-a-row-that-could-not-be-locked.md) stay.

**What was rejected.** A lock on the table of bans for every second run would stop the app's own writers, and wait behind any vacuum there, as G27 showed. Under `REPEATABLE READ` the trigger cannot see the new ban, but neither can the last judgement.
