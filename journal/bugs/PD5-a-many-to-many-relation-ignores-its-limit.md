# PD5. A many-to-many relation sends rows past its limit (open)

**Found by.** The independent tester who listed the promises.

**How it shows.** A film's first genre brings all 50 of its genres to the device, though a replica should have only the rows that its queries need. The answer is right, and the user may read every such row.

**Cause.** Nodes know only direct relations. The client asks for the junction rows with their targets, and then orders and limits those itself.

**Why it is open.** To apply the limit, a node must keep a list in the order of another table's columns. No operator does that, and none was built.

**Test.** `packages/client/test/pd5.known.ts`, which is expected to fail.
