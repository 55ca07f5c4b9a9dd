# GRD3. One call of a mutator froze the app's backend

**Found by.** Two independent testers, of guards and of writes (as MUT15).

**How it showed.** Arguments with 900,000 digits that end in `@`, beside a long number, kept the backend's event loop busy for minutes. The node then sent the write again.

**Cause.** A pattern decided whether a request had long numbers. Its lookahead, which was meant to pass over tickets, scanned to the end of the run from every digit.

**Fix.** The pattern is gone: a node sends `exact` wherever it is needed, so the backend parses that and nothing else. We then gave runs of 28 units, in 7 frames, to every function of the backend that sees a value. One more was quadratic, the test of whether an error is Levada's own, and now reads only the error's last line.

**Tests.** packages/server/test/worst-values.test.ts.

**Cost.** A request that no node made, with long numbers and no `exact`, has them rounded. A bigint of two million digits still takes 0.25 s to read, which is V8's own cost.
