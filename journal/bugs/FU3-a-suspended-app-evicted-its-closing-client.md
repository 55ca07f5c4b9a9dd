# FU3. A suspended app evicted its closing client

**Found by.** An independent tester of the fixes to devices. The fix of TF5 had caused it.

**How it showed.** The process stood still for 46 s while one client closed and the next waited. The former's last write was dropped.

**Cause.** One timer measured the wait, and it ran on while the process did not.

**Fix.** The wait counts ticks of a second.

**Test.** "the time for which the app was suspended…" in packages/client/test/turn.test.ts.

**Cost.** None.
