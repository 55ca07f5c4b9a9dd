# O144. A staging node changed production's rules

**How it showed.** Staging was a dump of production, with a later and looser `levada apply`. One of its nodes was started with production's URL for a few seconds, and stored staging's rules in production.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** A copy has the identity of its original, so any later apply in a copy counted as one that a restore had lost. Closing the tables, as [O140](O140-later-rules-over-a-backup.md) does, would still have been an outage.

**Fix.** A configuration records the place in which it was applied: the system identifier and the database's OID. A database records when it first found itself in a new place. A configuration from another place counts as lost only if this database came to its own place after that apply, as a restored dump does. That also holds for a production that was itself once moved or upgraded.

**Test.** `TestALaterConfigurationOfACopyClosesNothingInTheOriginal`.

**Cost.** To go back to the original after a move by dump looks exactly like the staging node's mistake, so it closes nothing, and postgres.md says to apply. A copy of Postgres's files has the same place: [U120](U120-a-clone-closes-the-original.md).
