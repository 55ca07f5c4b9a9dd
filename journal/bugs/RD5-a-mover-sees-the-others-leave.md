# RD5. A client that moves sees the others leave and come back

**Found by.** An independent tester of a cluster under faults.

**How it shows.** A drain moves a client to a node where nobody is in its room. Its list of others is empty for 25 to 30 ms.

**Cause.** The node sends the whole room as soon as it has opened it, before other nodes have answered its question.

**Fix.** No node knows which others have a room, but the client knows whom it shows. Its `enter` names those, and the node sends the whole room once it has heard of each. Both clients already kept their members until then.
A member of whom nothing is heard for 2 s after the room was opened has left. That is also how long a member outlasts its socket.

**Tests.** internal/session/presence/move_test.go and client/core/rooms_test.go. The tester's case, on three nodes with TypeScript clients, now passes.

**Cost.** An `enter` after a move is 17 bytes longer for each member. If one has left during the move, the mover sees the room as it was for up to 2.5 s. A first entry does not wait, nor does a client of an earlier release, which still sees the others leave.
