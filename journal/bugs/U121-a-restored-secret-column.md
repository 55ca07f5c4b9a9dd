# U121. Nodes with empty folders sent a secret column that a restore had brought back

**Found by.** The journal admitted it, and an independent tester of the records reproduced it.

**How it showed.** A dump without the schema `levada` had a column that was never synced, and was since dropped. Two emptied nodes started first, and a client got that column.

**Cause.** A table without a list got all its columns, until a node with its folder took some away.

**Fix.** Such a table is now closed from the start. It opens when a node's earlier copy says which columns were synced, or when the operator applies a list. `levada status` says so.

**Tests.** `TestANodeWithAnEmptyFolderSyncsNoColumnThatARestoreBringsBack`.

**Cost.** If no folder is left, as in a staging copy, those tables need lists. Otherwise the restore takes one more epoch.
