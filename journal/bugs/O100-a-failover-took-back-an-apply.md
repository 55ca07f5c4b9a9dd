# O100. A failover took back an apply that had reported success

**How it showed.** The only standby was away while `levada apply` tightened a read rule. The command printed "Applied" and exited 0. The primary died, the standby was promoted, and users were sent other users' rows again.

**Found by.** A tester of the operator's tools.

**Cause.** The command returned at the primary's own commit. No node had heard of the rule, since deliveries wait for the standbys, so none could store it again.

**Fix.** It came with [O10](O10-a-backup-brings-back-its-rules.md). The command now waits for the standbys that deliveries wait for. After 30 s it exits 1, and says that a failover could take the configuration back and that it must be run again.

**Test.** `TestAnApplyIsNotReportedWhileAFailoverCouldTakeItBack`. The tester's case was run again, with a lone node and with a cluster under the guide's role, and the command failed with that message in both.

**Cost.** `levada apply` fails while a standby is away.

**Its limit.** The failover still takes back an apply that has failed in this way. The promoted standby has the old rule until the command is run again.
