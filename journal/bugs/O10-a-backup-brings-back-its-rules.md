# O10. A backup brings back the rules of its day

The fix below leaked, and has been replaced: see [O140](O140-later-rules-over-a-backup.md).

**How it showed.** `levada apply` tightened a read rule, and a backup from before was restored. The cluster served the loose rule, although every node had the new file, and `levada status` said that all was well.

**Found by.** A tester of the operator's tools.

**Cause.** The rules are stored in `levada.synced`, and in a cluster the stored ones win over a node's file. A node only warns of that at its start.

**Fix.** Each apply is given a time (`levada.applied`), and every schema carries its whole configuration with that time, so each node has it in its copy. Before a node follows Postgres again, it compares the two. If Postgres has an earlier one, the node stores its own again, under its old time, and ends the epoch.
It does that as a tailer does after a restore without the schema, so an excluded column stays hidden under an older name. An apply that changes nothing still moves the time, which is how an operator chooses the backup's rules. So does the start of a node that has its own log, whose file is the truth.

A failover could take back a `levada apply` in the same way. If nodes had heard of it, they now store it again. If they had not, the command had still reported success; it now waits for the standbys that deliveries wait for.

**What lost.** Letting a node's file win brings back [P30](P30-restore-brought-back-old-rules.md), since a file can be older than the stored rules. Leaving it to the slot's last holder covers no full stop.

**Tests.** `TestARestoreBringsBackNoRuleThatWasTightenedSince`, `TestRulesThatAreStoredAgainSyncNoExcludedColumnUnderItsOldName`, `TestOnlyALaterConfigurationOfTheSameDatabaseIsStoredAgain` and `TestAnApplyIsNotReportedWhileAFailoverCouldTakeItBack`.

The first of those expected two notes while the bug was open, which was a miscount: the tight rule allows three once the restore has brought one back.

**Cost.** A schema's text has its rules and queries twice. A restore may take a second epoch. One that is meant to undo a migration leaves the tables closed that the later rules do not fit, until the old file is applied. `levada apply` fails after 30 s while a standby is away.

**Its limit.** Something must remember the later rules. A node whose folder is empty, or was restored too, serves the backup's until a node that remembers them has reached Postgres.
