# E7. A query beside a late view was neither answered nor refused

**Found by.** The review of b9051ec.

**How it showed.** While one of a client's views ran 2 s late, a new query on a row that kept changing had no state after five minutes.

**Cause.** A view keeps its older results for a second, so the two never had a tick in common. The deadlines covered only queries that were not ready, and groups that got no patch.

**Fix.** A ready query that patches have passed over for `wait_s` is refused as `overloaded`, so its client tries again, perhaps on another node. Keeping its results until the late view arrives would have let one user hold a view's history without bound.

**Tests.** `TestALateViewLeavesNoOtherQueryWaiting`.

**Cost.** None.
