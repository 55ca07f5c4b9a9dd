# RD4. Rooms stayed split while a log server was cut off

**Found by.** An independent tester of a cluster under faults.

**How it showed.** One log server lost its routes to the other two. Every node reached all three and was current, but clients saw everybody on the other side leave their room, for as long as the cut lasted.

**Cause.** Rooms had a connection of their own, which stayed with any server that answered pings.

**Fix.** That connection follows the server that brings the node its live batches.

**Test.** `TestTopicsLeaveAServerThatIsCutOffFromTheTailers`.

**Cost.** A change of server can lose a report, which the next one makes up for.

**What was rejected.** Subscribing on all three servers, which would have every node decode each report three times.
