# LIM3. A list by a part of long JSON stalled all users

**Found by.** An independent tester of limits.

**How it showed.** One user listed 60 rows of a megabyte by `jsonText`. Others waited up to 4 s.

**Cause.** A sort computed both cells in each comparison, without a price or a pause.

**Fix.** Every comparison of rows and every computed cell goes through the meter that tests use, which can pause. A sort computes each row's cell once, unless keys tie. A slice also ends by the clock ([3381](../3381-a-slice-ends-by-the-clock.md)).

**Tests.** `TestWorkOnLongValuesHasAPriceAndPauses`, `TestASliceEndsByTheClockAndIsChargedItsTime`.

**Cost.** Routing and the copy's indexes still compute such a cell for each change while others wait. That is linear in the bytes written, which the write budget bounds.
