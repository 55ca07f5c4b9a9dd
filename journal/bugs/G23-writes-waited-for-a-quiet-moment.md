# G23. Two kinds of write waited for a moment when nobody else committed

This ended when the fix of [W100](W100-a-trigger-lifted-the-ban.md), which caused it, was undone. The witness that is described below no longer exists, nor do the tests that needed it.

**How it showed.** On a database with 1,000 commits a second, a write took seconds, or over 30 s, if its trigger updated a table that its rule reads under a `not exists`, and

1. the trigger was deferred and [had to be left to the commit](W101-triggers-ran-after-the-last-look.md), or
2. the trigger locked that table against readers.

**Found by.** A tester of the fixes of W100 to W102, D3 and D6.

**Cause.** Such a write needs [a witness](W100-a-trigger-lifted-the-ban.md) after its triggers. A commit cannot wait for its node's next statement, and the lock kept the witness out, for 500 ms each time. Either write passed only if nobody else had committed meanwhile.

**Fix** (internal/write/witness.go).

1. The commit now waits for the witness in another way. Its last trigger sends the node a notice, and looks in `levada.testimony` each millisecond, for up to 5 s. The witness's connection puts the verdict there.
2. A write looks at its own locks before it calls the witness. If one would keep the witness out, the write runs once more, and locks its tables of bans against writers before it tests its rules. It then needs no witness.

The first also closes a hole. A firm run under a `not exists` within another had its witness before the commit, and its last look cannot judge such a rule. So it missed a ban that came during its deferred triggers. `TestABanWithoutAPardonStopsAFirmWriteDuringItsCommit` shows that.

**Tests.** `TestAWriteThatChangesTheBansInItsCommitIsSavedOnABusyDatabase` and `TestAWriteWhoseTriggerLocksTheBansIsSavedOnABusyDatabase` commit something during every run.
In the tester's scene, with Postgres 3 ms away, each write but the first now takes under 55 ms.

**Cost.** One more unlogged table. Each witnessed run reads `pg_locks`. The second kind runs three times, and its last run holds up other writers of all its tables of bans, not only of the one that its trigger locks.
If Levada's role may not lock those tables, it still waits for a quiet moment, and the log says why.

**What was rejected.** Locking the tables for the first kind too would stop the app's own writers, where the app's trigger had not asked for that.
