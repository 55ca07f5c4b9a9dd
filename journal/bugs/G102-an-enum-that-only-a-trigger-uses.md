# G102. Replacing an enum that only a trigger uses lost a valid write

**How it showed.** A trigger declared a variable of an enum type that no synced column has, and the enum was replaced: rename, create, alter the column, drop. The next write to the trigger's table failed with
`XX000 cache lookup failed for type`, again and again. It was given up after 32 s if anybody else was writing, and otherwise stayed pending.

**Found by.** A tester of the core.

**Cause.** The same as that of [G100](G100-stale-plans-of-triggers.md). The pooled session had compiled the trigger with the old type, and each retry took that same connection.

**Fix.** G100's, which also runs an attempt again on a new connection after an error of class XX inside a function. With it, the tester's write was saved at once.

**Test.** `TestAMigrationThatRetypesWhatATriggerReadsRejectsNoWrite`, whose third migration replaces such an enum.

**Cost.** None beyond G100's. That entry also says what is left for mutators.
