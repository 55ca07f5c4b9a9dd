# MUT16. At repeatable read, a broken deferred key had another code than in a row write

**Found by.** An independent tester of writes.

**How it showed.** It was `mutator` in place of `constraint`, if the database had a partitioned table.

**Cause.** The failed commit was run again for fear of a migration, and that run meets the error just before its commit. Only an error of the commit itself was referred to the node.

**Fix.** Any error after the mutator has returned is referred.

**Tests.** packages/server/test/revocations.test.ts.

**Cost.** None.
