# RVB2. A former name did not survive the replacement of its column

**Found by.** An independent tester of the rules for names.

**How it showed.** After `title` had become `report`, Prisma's or pgroll's change of type had the oldest app's writes rejected for good.

**Cause.** As in RVB1. The earlier name's owner was dropped, while the present name went on to the new column.

**Fix.** As for RVB1.

**Tests.** `TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord`, which now also demands that a name reach its column whenever that is served.
