# D7. A busy node kept its clients for 10 s beside an idle one

**How it showed.** Promise 34 says that a node that is behind hands its clients to a better one within 5 s. One that was behind through its own work waited 10 s, and then took 10 s more to ask them all.

**Found by.** [The comparison of each promise with its first wording](D1-D7-exceptions-that-were-bugs.md).

**Cause.** The wait was the fix of [F11](F11-a-busy-survivor-sent-its-clients-away.md): after a machine's death, a survivor sent its clients to another that was fresh, but had a crowd waiting too.
A node's answer to its peers did not tell such a survivor from an idle node, so the busy one waited in both cases.

**Fix.** The answer now says for how long the node has been fresh, not overloaded and without a crowd (`Health.CalmFor`). Beside a node that has been so for 2 s, a busy one waits 2 s, and asks its clients over the next 2 s.
A node that has a crowd waiting is not better off for a client, which would only join that line. So beside such nodes alone, the wait of F11 stays as it was, and ends as soon as one of them is calm.

**Tests.** `TestABusyNodeHandsItsClientsOverWithinFiveSeconds`, `TestABusyPeerDoesNotStopAHandOverToACalmOne` and `TestAnOverloadedNodeAsksAllItsClientsToMoveWithinTwoSeconds`.
F11's test had an idle peer, and so demanded this bug. Its peer now has a crowd, as a survivor has, and its times are the same.

**Cost.** A node that would have caught up within 10 s now loses clients, whose views another node must open. They go five times as fast, so fewer are left when it recovers. We did not repeat F11's run at its full size.

**The attack on the fix.** A tester saw a hand-over begin 5.4 s after the node was first unfit. The node had come just under 2 s behind for a while, had taken clients again for 0.4 s, and had then been given its 2 s anew.
Now a node that is unfit again within 5 s goes on counting from the first time, though only beside a calm node: F11's 10 s still start anew. The first test also left out the 2 s of asking, and that peers answer only every 0.6 s.
`TestABusyNodeLeavesTimeToAskItsClientsThoughItBrieflyCatchesUp` has all three. We repeated the tester's run once, on cores too few for its load, and the hand-over began after 2.4 s. In two later spells of 5 and 6 s, when the other node had most of the clients, none began; we did not confirm that it was busy then. A hand-over still pauses while the other node has a crowd, even one that the hand-over itself has brought, since that node is then no better off.
