# RWB2. Nodes that were a little late refused every hand-over

**Found by.** An independent tester of load, in the fix of [FUL3](FUL3-a-slow-node-lost-its-clients.md). No release had it.

**How it showed.** Beside nodes that paused for 300 ms in each second, the clients of a node that was cut off from the log stayed on it. Those nodes kept no spares either.

**Cause.** A node says that it is late from 250 ms on, and the same test refused spares, also for hand-overs.

**Fix.** Only a race is refused, and only by a node whose own frames have been 600 ms late.

**Test.** `TestALateNodeStillTakesHandOvers`.

**Cost.** None.
