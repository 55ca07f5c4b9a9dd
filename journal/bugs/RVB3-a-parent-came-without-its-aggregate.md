# RVB3. An older app crashed at each launch once a related total did not fit

**Found by.** An independent tester of apps through migrations.

**How it showed.** After `hours` became `numeric` and got 1.5, the stored partial answer had a project without its `max`, and the getter threw.

**Cause.** The fix of [3160](../3160-an-app-says-what-it-knows.md) left out a related row that did not fit, and kept its parent.

**Fix.** A row fits only if all its related rows do.

**Tests.** `TestARowWhoseRelatedRowDoesNotFitIsLeftOut`.

**Cost.** A partial answer lacks the parent too.
