# RD5. A client that moves sees the others leave and come back (open)

**Found by.** An independent tester of a cluster under faults.

**How it shows.** A drain moves a client to a node where nobody is in its room. Its list of others is empty for 25 to 30 ms.

**Cause.** The node sends the whole room as soon as it has opened it, before other nodes have answered its question.

**Why it is open.** No node knows which others have a room, so it cannot tell when all have answered. To wait a fixed time would be a guess, and would slow every first entry. A sound fix has the client keep its members until the node has had a lease to hear of them, which changes the protocol and both clients. Nothing was built.

**Test.** `TestAClientThatMovesSeesNobodyLeave`, which is expected to fail.
