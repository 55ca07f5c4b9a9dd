# SK5. NATS logged to a test that had ended

**Found by.** Repeated runs of `TestLogHealsAfterItsDisksLoseWrites` under the race detector, on crowded cores.

**How it showed.** One run of 20 reported a race inside the package `testing`.

**Cause.** The test's. NATS's client calls its handlers even after the connection is closed, and one of those wrote to the ended test's output.
The tests of `node` and `follow` had the same logger, and CI runs those under the detector.

**Fix** (internal/dev/logtest). All three use a logger that drops what comes after the test's cleanup.

**Tests.** `TestOnlyLinesAfterTheTestAreDropped`. The first test then passed 20 runs of 20.

**Cost.** None.
