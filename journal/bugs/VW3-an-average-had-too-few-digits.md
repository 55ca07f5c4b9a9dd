# VW3. An average had fewer digits than Postgres gives it

**Found by.** An independent tester of views.

**How it showed.** In a `numeric(38,18)`, the average of 10000, 20000 and 20000 was 16666.666666666667.

**Cause.** Postgres gives a quotient at least as many decimals as its dividend. Nodes sent sums without trailing zeros, so clients divided a shorter number.

**Fix.** A sum counts its terms of each scale, and is sent with the scale that Postgres gives it. Clients and `tx.read` leave the zeros out only after they have divided.

**Tests.** "an average is rounded once" in packages/client/test/shown-aggregates.test.ts. That file's random test had copied the mistake into its SQL, and now compares with `avg`.

**Cost.** A TypeScript client of the last release still has the shorter average.
