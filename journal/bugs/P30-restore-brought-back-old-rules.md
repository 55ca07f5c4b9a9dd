# P30. A restore without the schema `levada` brought back rules that had been tightened

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** `levada apply` narrowed a rule, and a backup without the schema was restored. A client that could read 2 notes was sent 99.

**Cause.** The fix for [P6](P6-restore-without-the-schema.md) installed the tailer's own tables and rules. Since `levada apply` needs no restart, those can be of any age.

**Fix.** Only the slot's last holder installs again, and it stores the tables and rules that its stream last had, in the same transaction.

**Test.** `TestARestoreWithoutTheSchemaLevadaKeepsTheRulesInForce`.

**Cost.** If that process has ended too, nothing is installed until a node starts. That node stores the rules of its file, as at any first start.
