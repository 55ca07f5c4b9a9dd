# TR5. An upgrade forgot the rules

**Found by.** An independent tester of the operator's tools.

**How it showed.** A rule was tightened after a backup. The cluster's first start with the new release was on the restored files. A user got another's row, although every node had its folder.

**Cause.** The only memory of the rules was the copy's manifest, and one of an earlier format counted as damage.

**Fix** (internal/follow/lastschema.go, `Store.Remains`). The schema is read from the head of any manifest, and kept beside the copy. See [1620](../1620-a-memory-that-outlives-the-copy.md).

**Tests.** `TestAFolderRemembersItsRulesWithoutItsCopy`. `TestAFolderWithoutItsCopyClosesNothingInOrdinaryUse` guards the other side.

**Cost.** See 1620.
