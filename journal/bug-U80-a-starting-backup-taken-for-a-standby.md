# U80. A backup that is just starting can be taken for a standby

**How it shows.** `TestABackupUnderAnotherNameIsNoStandby` failed once on a loaded machine. The backup had a row in `levada.standby`, so commits would have waited for it until an operator deleted the row.

**Found by.** The developer who fixed K13.

**Cause.** A role without `pg_read_all_stats` sees only a replication connection's name and its slot. A backup under another name is known by its temporary slot, which it makes some milliseconds after it connects.
A tailer that looks in between finds what could be a standby without a slot, and remembers it.

**Why it is open.** No fix has been built. Forgetting the row once a backup of that name appears could also forget a real standby of that name that is away, and so lose commits at a failover.
Counting such a connection only when a second look finds it unchanged would narrow the race, but needs its process id to be stored, since that role cannot see when it began.

**Test.** `TestABackupThatIsSeenBeforeItHasASlotIsNoStandby` looks at just that moment, and is expected to fail. The older test now stops the tailer first, and so no longer fails by chance.
