# N57. An index was called ready before queries could use it

**Found by.** `TestAnOperatorSeesTheIndexesThatANodeHasBuilt`, by chance. The test was then made to wait.

**How it showed.** `levada explain` said both that the node had built an index, and that the query would read less with it.

**Cause.** The state came from the store, but queries read the snapshot of the last tick, which has the index only from the next.

**Fix** (internal/node/admin.go). An index counts as building until the served snapshot has it.

**Tests.** That test is as it was. It failed 1 of 11 runs without the fix. [1450](../1450-loosened-tests-made-strict-again.md) has the two other tests of this id.

**Cost.** None.
