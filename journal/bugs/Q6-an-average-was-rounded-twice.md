# Q6. An average was rounded twice

**Found by.** The review of b9051ec.

**How it showed.** The average of three prices of 0.10 was 0.09999999999999999.

**Cause.** All three evaluators rounded the exact sum to a double, and then divided.

**Fix.** Since [702](../0702-no-node-started-on-an-ordinary-database.md), the average of a `numeric` or a `bigint` is a decimal, divided as Postgres divides. That left smaller integers, whose sum passes 2^53 at about four million rows:
five million rows of 2147483647 could have another average. The TypeScript client, whose function the backend shares, and the Go client now divide those exactly too, and round once.

**Tests.** "an average is rounded once" and the random test in `packages/client/test/shown-aggregates.test.ts`, and `TestTheAverageOfIntegersIsRoundedOnce`.

**Cost.** None.
