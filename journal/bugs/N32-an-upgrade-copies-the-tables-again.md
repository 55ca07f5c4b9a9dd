# N32. An upgrade stops updates until the tables are copied again (open)

**Found by.** An independent reader of the project's records.

**Cause.** Any change of what is installed in Postgres ends the epoch ([1053](../1053-overload-attacks-and-upgrades.md)).

**What we tried.** We asked whether that decision is wrong for this release. It is not: a copy from `ba107268` may lack a row, and the new copy is what restores it. Keeping the epoch would help only a later release that changes functions alone. We changed nothing.

**Test.** `TestAnUpgradeNeedsNoNewCopy`, which is expected to fail, and still does.
