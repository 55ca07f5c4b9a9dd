# FI4. A cluster that was stopped with its log took a minute to end

**Found by.** An independent tester of the fixes to nodes.

**How it showed.** Two nodes and their log server got SIGTERM together. Each node took 54 s, where it had taken 5.

**Cause.** A drain now waits for as long as another node is known, and only the log tells that the others are leaving too.

**Fix.** A node that has lost its log counts on no other.

**Test.** `TestADrainEndsOnceTheLogHasGone`.

**Cost.** A drain during an outage of the log closes its sockets after 2 s. No node is current then.
