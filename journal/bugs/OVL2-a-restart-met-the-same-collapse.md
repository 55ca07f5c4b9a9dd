# OVL2. After a restart, clients came back at under half of the rate

**Found by.** An independent tester of overload.

**How it showed.** Under half of a lone node's 16,000 clients were back a minute after its restart.

**Cause.** [OVL1](OVL1-arrivals-collapsed.md)'s, set off by an ordinary fault.

**Fix.** The same. All are back after 40 s or less.

**Tests.** Those of OVL1, and `TestAClientKeepsItsPlaceForAsLongAsTheLineMoves`.

**Cost.** The same.
