# O7. A backup with a name of its own stopped all sync

**How it showed.** With the role of the deployment guide, `pg_basebackup -d "application_name=standby1" -C -S standby1` stopped every commit from reaching clients, also after it had ended. So did a named `pg_receivewal`. Nothing was lost.

**Found by.** A tester of the operator's tools.

**Cause.** [Commits wait for every standby](U15-failover-took-back-a-saved-write.md). Postgres shows whether a receiver replays the WAL only to members of `pg_read_all_stats`. The guide's role was none, so it went by the receiver's name.

**Fix.** The guide grants that role, and `levada doctor` warns if it is missing. `TestTheGuidesRoleTakesNoNamedBackupForAStandby` takes the grants from the guide.

**Cost.** An installation must make the grant. Levada's role can then read the text of other sessions' statements.

**What is open.** A role without the grant still takes such a backup for a standby (`TestARoleWithoutStatisticsTakesNoNamedBackupForAStandby`). We weighed two signs that it can see, and built neither.
A backup reports its place only at the end of a WAL segment, but so does a new standby of an idle primary. A backup has a second connection of the same name, but so do two standbys.
Each would pass over a real standby, and so risk a saved write to avoid a stall.

**Later.** [The operator now names the standbys](../0920-the-operator-names-the-standbys.md). A role that cannot see what a backup is says so, and gives both remedies: the grant, or `--never`.
