# L8. Levada stayed on a primary whose name had moved

**Found by.** The review of b9051ec.

**How it showed.** A standby was promoted and given the name, and the old primary ran on. Nodes called themselves current, and saved writes there.

**Cause.** The tailer and the writers kept their connections for good.

**Fix.** Every 2 s a tailer makes a new connection, and ends its run if that reaches another run of Postgres. With several hosts in the URL it does not go back to an older timeline.
A writer closes connections to any run but the one that its node follows.

**Test.** `TestNodesLeaveAPrimaryWhoseNameHasMoved`.

**Cost.** A connection every 2 s for each of the two tailers. A write in the seconds before the move is noticed can still go to the old primary. If that waits for the promoted standby, it is not reported saved.
