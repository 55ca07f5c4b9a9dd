# U15. A failover to an asynchronous standby took back a saved write

**Found by.** The review of b9051ec.

**How it showed.** The standby was cut off, a write was reported saved, and the standby was promoted without it.

**Cause.** The tailer held commits back only if `synchronous_standby_names` was set.

**Fix.** The tailer delivers a commit only once some standby has flushed it (`internal/upstream/standby.go`). The hard part is to say what a standby is:

- One that disconnects must still count, since that is the very moment before a failover. So `levada.standby` remembers it, for every tailer, until its slot is dropped or its row deleted.
- A row holds for one timeline, so a promoted primary delivers at once. It also ignores the slots that a cluster manager makes for members that have yet to come back.
- A server counts only once it has caught up, or seeding a standby would stop delivery for hours. At the first start nothing is known, so every idle physical slot counts.
- Backups and archivers replay nothing, and do not count. A role that may not see that goes by their names.
- Any role can read a slot's position. Without a slot and without `pg_read_all_stats`, commits wait, and the operator is told the grant.

A sibling: emptying `synchronous_standby_names` wakes the barrier that was waiting, and that was taken for proof. The setting is now read again after each barrier.
Having clients keep and resend their saved writes lost: it fails for a client that never returns, and a resent write can be rejected.

**Test.** `TestFailoverToAnAsynchronousStandbyLosesNoSavedWrite`, and those in `internal/upstream/standby_test.go`. The second half of `TestFailoverSlotKeepsTheEpochUnlessCommitsWereLost` needs a lost commit, so it now sets `failover_may_lose_writes`.

**Cost.** While every standby is away, nothing is delivered, unless `failover_may_lose_writes` is set. Otherwise a commit waits for the standby's flush and a query, at least 2 ms apart.
Since [P32](P32-promoting-the-standby-that-is-behind.md), a commit waits for every standby.

**Two standbys that were missed.** One came and went while no tailer ran. `levada.physical_slot` now lists the slots that a tailer has seen, and a tailer that starts counts every other idle one (`TestAStandbyThatCameAndWentWhileNoTailerRanIsWaitedFor`).
The other was named `backup`, which a role without `pg_read_all_stats` took for a backup program. Only those programs' own names are passed over now (`TestARoleThatMayNotSeeAStandbysProgressGoesByItsSlot`).

A slot that is made in the usual way keeps no WAL until its standby first connects. If a tailer had seen it in that state, a standby that then came and went while no tailer ran was still missed.
So only slots that keep WAL are listed (`TestASlotThatWasFirstUsedWhileNoTailerRanIsWaitedFor`).
