# R-MUT20. A mutator's rows did not count against its user's quota

**Found by.** An independent tester of writes, by reading.

**How it showed.** It was not run. A short update of a long row puts the whole row in the log, and a user could repeat that by a mutator without the limit of 1 MiB a second.

**Cause.** Only a node's own transactions read the sum of their rows' sizes.

**Fix.** The backend reads that sum just before its commit, and answers with it. The node charges it, and has the user's next mutators wait. Trusted work is not weighed, and a write whose socket closes before its answer is not charged.

**Tests.** `TestAUsersMutatorsWaitOnceTheirRowsAreOverItsQuota`, packages/server/test/verdicts.test.ts.

**Cost.** One more statement, in a message that is sent anyway.
