# RD4 and FJ2. Rooms stayed split while a log server was cut off

**Found by.** An independent tester of a cluster under faults.

**How it showed.** One log server lost its routes to the other two. Every node reached all three and was current, but clients saw everybody on the other side leave their room, for as long as the cut lasted.

**Cause.** Rooms had a connection of their own, which stayed with any server that answered pings.

**Fix.** A node sends through one server, and listens to all three.

**Test.** `TestTopicsAreHeardAcrossServersThatAreCutOffFromEachOther`.

**Cost.** Two more connections, and a node decodes each report three times. That was not measured.

**What failed.** To spare that cost, we first had the connection follow the server that brings the live batches. An independent tester of the fix showed that the two tailers can each speak on one side of the cut, so that nobody moves (FJ2).
