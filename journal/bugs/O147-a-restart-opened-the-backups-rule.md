# O147. A lone node's restart opened the backup's rule

**How it showed.** A `levada apply` tightened a rule. The lone node was stopped, an earlier backup was restored, and the node was started with its unchanged file. It served the loose rule.

**Found by.** A tester of the fixes to the operator's tools.

**Cause.** A lone node whose file equalled the stored configuration counted its start as an apply. The reverse was wrong too: the note of its last start goes back with the backup, so an unchanged later file looked new, and was applied over the backup's data, as in [O140](O140-later-rules-over-a-backup.md).

**Fix.** A start no longer counts as an apply. Before a lone node applies a file that seems new, it looks whether Postgres has gone back, and it applies nothing while any table is closed.

**Test.** The two cases of a lone node in `TestARestoreBringsBackNoRuleThatWasTightenedSince`.

**Cost.** A lone node too needs a `levada apply` after such a restore. To change its file is not enough.
