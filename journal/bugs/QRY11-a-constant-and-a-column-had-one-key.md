# QRY11. Two different computed columns could have one key

**Found by.** An independent tester of queries, by reading.

**How it showed.** `coalesce(a, "b", col b)` and `coalesce(a, col b, "b")` under one name had the same key. No wrong answer was shown on a node.

**Cause.** A text constant was spelled like a column's name.

**Fix.** A constant is in single quotes.

**Tests.** `TestAConstantHasAnotherKeyThanTheColumnOfThatName`.

**Cost.** None.
