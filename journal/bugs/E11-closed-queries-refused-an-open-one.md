# E11. Closed queries with long lists had an open one refused

**Found by.** The review of b9051ec.

**How it showed.** An app that scrolled with `id in [1,000 ids]` had its 139th query refused as `over_budget`, though only that one was open.

**Cause.** The bound on the weight of a user's queries counted those in their grace period, and did not cut that short as the other bounds do.

**Fix.** It now drops the oldest closed queries first: the group's own, and then those of the user's other groups.

**Tests.** `TestClosedQueriesWithLongListsMakeRoom`.

**Cost.** None.
