# U121. The present rules are put over a backup that has none

This bug is narrowed, and still open.

**How it showed.** A release drops a secret column and then lists no columns. The nodes are stopped, a dump from before that lacks the schema `levada` is restored, and the nodes are started. Clients were sent the column. So they were if that dump was restored in place, beside the schema `levada`. And a node that started with an old file put its looser rules in force.

**Found by.** The developer who fixed [O140](O140-later-rules-over-a-backup.md).

**Cause.** Such a backup says nothing of the rules of its day. A process that starts and finds nothing installed stored its own file, as at a first start. In place, a note remembered a dropped column only if it had been under `exclude`.

**Fix.** A node's copy has the columns and the configuration that were last in force. If the node finds nothing installed, it closes each table for which its file differs from that configuration, or would sync a column that the copy lacks. It does so in the transaction that installs the schema, so no other process comes between. No migration can cause this, since none removes the schema `levada`.

A note also remembers the dropped columns that a list left out (`levada.unlisted`). If the list has gone, and another table of that name has such a column, it is withheld as an excluded one is.

**Tests.** `TestANodeThatStartsAfterARestoreWithoutTheSchemaClosesWhatItsCopyDidNotHave` and `TestOnlyAColumnThatWasUnlistedAndDroppedIsWithheldFromAnotherTable`.

**Cost.** Whoever drops a database or uninstalls, changes a table or its rules, and starts a node on its old folder must run `levada apply`. `levada dev` applies its file after each start anyway. The installed SQL changes, so the upgrade starts an epoch.

**Still open.** Rows and values that come back with no further column are served under the present rule. So is a column that only a column family hid, after a restore in place, and one that only a list hid, if it was dropped before the upgrade or [renamed](O401-a-rename-taken-for-a-drop.md) since the backup. If every folder is lost too, nothing is known of the past. `TestARestoreWithoutTheSchemaSyncsNoSecretRowThatCameBack` is expected to fail.

**What failed.** We built a mark in the note of each table whose rules have ever changed, and had the tailer close those tables after such a restore. That closed the leak of rows. But nothing says whether a change loosened a rule, or whether it came before the backup. So a table whose rule had only been tightened was closed too, and `TestARestoreWithoutTheSchemaLevadaKeepsTheRulesInForce` failed. In an app of any age that is nearly every table, after every such restore.
