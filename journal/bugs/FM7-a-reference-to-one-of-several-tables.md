# FM7. A reference to one of several tables counted as lost

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** Declared queries joined a comment's target to posts and to photos. After a restore that lost nothing, every queued comment was rejected.

**Cause.** A regression. A key that no row has counted as lost, and a post's id is never a photo's.

**Fix.** A text that is no key of one joined table passes if another joined table has it, or the referring column does already. A new row with that key is still refused.

**Tests.** `TestAQueuedWriteMayJoinToOneOfSeveralTablesWithComputedKeys`.

**Cost.** That may scan the referring column. A word that no row has yet used cannot be told from a lost key, and is refused.
