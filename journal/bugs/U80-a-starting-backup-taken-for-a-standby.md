# U80. A backup that is just starting can be taken for a standby

**How it showed.** `TestABackupUnderAnotherNameIsNoStandby` failed once on a loaded machine. The backup had a row in `levada.standby`, so commits would have waited for it until an operator deleted the row.

**Found by.** The developer who fixed K13.

**Cause.** A role without `pg_read_all_stats` sees only a replication connection's name and its slot. A backup under another name is known by its temporary slot, which it makes some milliseconds after it connects.
A tailer that looks in between finds what could be a standby without a slot, and remembers it.

**Fix.** For a row of `levada.standby`, `levada.sole_sender` keeps the id of its sender's process for as long as no other has been counted under that name. If that very process turns out to be a backup's, the row goes.
To forget the row once any backup of that name appears lost: it could forget a real standby that is away, and so lose commits at a failover.

**Tests.** `TestABackupThatIsSeenBeforeItHasASlotIsNoStandby` and `TestABackupHasNoStandbyOfItsNameForgotten`.

**Cost.** Commits can wait until the tailer's next look, a quarter of a second later. A backup that no later look sees, or that has no temporary slot, is still a case of [O7](O7-a-named-backup-stopped-sync.md).
The id was at first a column of `levada.standby`, which [stopped the last release's tailers](O145-an-upgrade-stopped-the-old-tailers.md).
