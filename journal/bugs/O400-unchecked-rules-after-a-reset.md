# O400. After a reset, a node stored rules that nobody had checked

**How it showed.** A database lost the schema `levada`, and a node started on its old folder with a misspelt column in a rule. It did not exit. It stored that file with the table closed, and the corrected file was then not applied.

**Found by.** A tester, who attacked the fix of [U121](U121-a-backup-without-rules.md). No release had this bug.

**Cause.** That fix stores the node's file while it installs the schema. A node checks its rules only if none are stored.

**Fix.** The rules are checked before they are stored. A mistake rolls the installation back, and the node exits with it.

**Test.** `TestANodeThatStartsAfterARestoreWithoutTheSchemaRefusesAMistakeInItsRules`.

**Cost.** None.
