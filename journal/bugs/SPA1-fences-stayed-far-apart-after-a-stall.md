# SPA1. Fences stayed far apart after a stall

**Found by.** An independent tester of [overlapping fences](../3500-moves-in-turn-waits-at-once.md), before their release.

**How it showed.** An awaited standby stalled for 40 s and caught up. For another 40 s, clients got one update every 5 s.

**Cause.** Fences are spread over the median of 15 waits. One stall held all eight lanes, and so set that median. The pause before the next fence then ran to its end, though the fence under way had long returned.

**Fix.** The end of any fence ends the pause, and the next is planned again. So no fence begins later than if they did not overlap, whatever the median is.

**Tests.** The seeded `TestNoFenceBeginsLaterThanIfNoneOverlapped`.

**Cost.** None. The first eight fences after such a stall do not overlap.

**What failed.** We had chosen a median for this very case, with four lanes, and then allowed eight.
