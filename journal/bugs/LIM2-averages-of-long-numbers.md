# LIM2. Groups by the average of long numbers stopped the node

**Found by.** An independent tester of limits.

**How it showed.** 150 numbers of 147,000 digits kept every core for 11 s.

**Cause.** A group's average cost one unit, and took 70 ms. A slice ended only by its price.

**Fix.** Reading, printing and dividing a number are priced by its digits, and more than in proportion. A slice also ends by the clock ([3381](../3381-a-slice-ends-by-the-clock.md)).

**Tests.** `TestWorkOnLongValuesHasAPriceAndPauses`, `TestASliceEndsByTheClockAndIsChargedItsTime`.

**Cost.** One such average still cannot pause, and keeps its core for 80 ms.
