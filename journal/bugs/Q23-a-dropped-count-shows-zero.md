# Q23. A count that an overloaded node had dropped showed 0

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** Found by reading. A count that had been complete, and was then refused as `overloaded`, showed 0 with the status `partial`, whatever rows the device held.

**Cause.** A node sends no figure for a count of no rows, so once a query has been complete, the client takes a missing figure for 0. It went on doing so after the node had taken the figure away.

**Fix.** A refusal ends that. Until the node answers again, the count is that of the rows on the device, as it is before the first answer.

**Test.** `watches.test.ts`.

**Cost.** None.
