# SK3. The reference used up a live case's minute

**Found by.** [The engine's soak](../1560-the-first-whole-soak.md), in `TestWholeNodeUnderLoad` with `-first 100900156`.

**How it showed.** A client was called stuck, in 3 of 3 runs.

**Cause.** The test's. A case has one minute, which also counted the time in which the reference evaluator checks each patch, under the case's lock. In a profile of this round those checks took 78 s of CPU, of 99 s in all.
With 200 s allowed the round passed, and no wait for the clients took over 3.4 s.

**Fix** (lab/oracle/live_test.go). A case's clock stops during its checks. The node and the clients keep one minute for the whole case. The node can go on working during a check.

**Tests.** That round, which is too long for CI. With clients that are made never to catch up, the test still fails, after 63 s.

**Cost.** None.

**Turned down.** A minute for each step, which would let a slow node pass.
