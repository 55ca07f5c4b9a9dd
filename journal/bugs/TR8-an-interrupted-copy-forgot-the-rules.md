# TR8. An interrupted copy forgot the rules

**Found by.** An independent tester of the operator's tools.

**How it showed.** A node was stopped while it took a new copy, and Postgres's files were then restored. The backup's looser rule came into force.

**Cause.** As in [TR5](TR5-an-upgrade-forgot-the-rules.md), only the copy knew the rules, and a new copy begins by wiping the last.

**Fix** (internal/follow/lastschema.go). A file beside the copy has the last schema. See [1620](../1620-a-memory-that-outlives-the-copy.md).

**Tests.** `TestAFolderRemembersItsRulesWithoutItsCopy` and `TestTheSchemaOfAnUnfinishedCopyIsRememberedForItsDatabaseAlone`.

**Cost.** See 1620.
