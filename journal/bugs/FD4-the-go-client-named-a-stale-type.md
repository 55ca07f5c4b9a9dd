# FD4. The Go client labelled a right value with a stale type

**Found by.** An independent tester of the fix of RP9, which caused it. It was never released.

**How it showed.** After a migration, a program's new version wrote before its first patch. A time was rejected, and the JSON string `"42"` was saved as a number.

**Cause.** The label came from the stored replica, which says nothing of what the program meant.

**Fix.** The Go client adds no labels, to new writes or to stored ones.

**Tests.** `TestAWriteNamesOnlyTheTypesThatItsOwnRunHasSeen`, since [entry 1430](../1430-what-a-go-program-has-seen.md).

**Cost.** RP9 is open for Go, now for queued writes too.
