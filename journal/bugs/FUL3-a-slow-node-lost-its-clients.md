# FUL3. A slow node lost its clients

**Found by.** An independent tester of the full size.

**How it showed.** A node that ran for a fifth of the time, for 10 s, lost about 7,000 of its 8,000 clients. They waited up to 16 s, where staying took 3.

**Cause.** Under a third of a core it withheld heartbeats and closed sockets. And another node let any client win a race against a frame that was 600 ms late.

**Fix.** A race waits while the node says that it is late, and a node closes only a socket whose drop may be overdue ([3360](../3360-a-slow-node-keeps-its-clients.md)).

**What failed.** The first fix dropped closed queries late on a node that read its input late.

**Tests.** `TestASlowNodeDoesNotFallSilentToItsClients`, `TestNoRaceIsWonAgainstANodeThatIsOnlySlow`, `TestANodeSaysThatItIsLateBeforeAnyClientRaces`, `TestASlowNodeIsNotLeftWhileTheNextIsLoading` with its like in TypeScript, and the lab's fault `slow-machine`.

**Cost.** A client whose path breaks while its node is late leaves after up to 4.8 s, and not 2.
