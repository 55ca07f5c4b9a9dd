# PD5. A many-to-many relation sends rows past its limit

Ended by [2620](../2620-a-node-asserts-a-list.md).

**Found by.** The independent tester who listed the promises.

**How it shows.** A film's first genre brings all 50 of its genres to the device, though a replica should have only the rows that its queries need. The answer is right, and the user may read every such row.

**Cause.** Nodes know only direct relations. The client asks for the junction rows with their targets, and then orders and limits those itself.

**Why it stayed open.** To apply the limit, a node must keep a list in the order of another table's columns. No operator does that, and none was built.

**What failed.** We had the parser move the order and the limit to the junction, with an `exists` for the target. The device then got one genre of 50, and a tag with 26,000 posts fitted its budget.
But the junction has that order only if it is by the target's key, and if no two junction rows lead to one target. Ordered by any other column, all 50 still came. So it would have passed the test and left the usual case, a list by name or by time.
It also gave `via` a second meaning, which the checkers would each have had to copy. We undid it, and the test now orders by another column.

**Test.** `packages/client/test/junctions.test.ts`.
