# O10. A backup brings back the rules of its day

This bug is open.

**How it showed.** `levada apply` tightened a read rule, and a backup from before was restored. The cluster served the loose rule, although every node had the new file, and `levada status` said that all was well.

**Found by.** A tester of the operator's tools.

**Cause.** The rules are stored in `levada.synced`, and in a cluster the stored ones win over a node's file. A node only warns of that at its start.

**What was weighed.** Nothing was built.

- Letting a node's file win brings back [P30](bug-P30-restore-brought-back-old-rules.md): since `levada apply` needs no restart, a file can be older than the stored rules.
- The slot's last holder could store its rules again, as it does for a backup without the schema. That covers only a restore under running tailers. It also puts newer rules on older tables, so a restore that is meant to undo a bad migration would close those tables.
- After a full stop, only the nodes' folders know of the later rules. The stored configuration would need a lineage, so that a node could tell an older one from one that was applied while it was away.

[Restoring a backup](../docs/postgres.md#restoring-a-backup) now says to run `levada apply` again. That is no fix.

**Test.** `TestARestoreBringsBackNoRuleThatWasTightenedSince` is expected to fail.
