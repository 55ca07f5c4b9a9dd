# FH2. A small ledger made unrelated mutators conflict

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** Once Postgres had analysed a ledger of a few rows, 240 `serializable` mutators that shared nothing took 648 runs.

**Cause.** The claim then scanned the whole ledger, which takes a predicate lock on all of it.

**Fix.** The claim and the report plan no such scans.

**Test.** `TestASerializableClaimLocksNoWholeTableThatOthersWrite`.

**Cost.** Two settings for each call, which we did not measure.
