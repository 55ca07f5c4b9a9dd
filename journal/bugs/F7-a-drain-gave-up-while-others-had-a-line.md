# F7. A drain gave up while the other nodes had a line

**Found by.** The review of b9051ec.

**How it showed.** A node was drained while the other had a line of 10 s. All its 42 clients were disconnected after 5.2 s, although the drain could have taken 25.

**Cause.** A drain closes the remaining sockets when nobody has left for 5 s, so that clients that know no other node do not hold it up. It could not tell those from clients whose spare sockets wait in a line.

**Fix.** Those 5 s now count only while no other node reports waiting clients or handshakes, is strained, or lacks a copy (`AnyIsBusy` in internal/balance). Beside such a node, a drain gives up only when nobody has left for 25 s.
It also asks all its clients within half of its time, where it took three quarters, so that the last have time for a line.

That was not enough for a rolling restart of three half-busy cores with 13,200 clients. The others loaded 300 a second between them, so 1,250 clients were still there when nine tenths of `--drain` had passed. Its default is now a minute,
where it was 25 s. The same run then disconnected nobody, and its longest drain took 28 s.

**Tests.** `TestADrainOutwaitsALineElsewhere`, `TestADrainGoesOnWhileClientsLeaveUntilItsTimeIsNearlyUp` and `TestADrainKnowsWhetherItsClientsMayHaveToWait`. The first case is judged by the clock, and so is not in CI: `go test ./e2e -crowds -run TestADrainOutwaitsAnotherNodesLine`. None of the 42 was disconnected now.

**What a drain cannot do.** `--drain` says how long the process may live. If the other nodes cannot load its clients in that time, the rest are disconnected; those with a spare socket in a line keep their places there.

**Cost.** Beside busy nodes, one client that cannot move makes a drain last 25 s longer, where it was 5. A supervisor should now wait 70 s. One that kills the node sooner breaks the sockets that are left, which would have been closed before.

**The attack.** No test in CI showed that a real node tells its drain of the others' lines; `TestADrainHearsOfAnotherNodesLine` now does. The `docker run` in docs/deploying.md still killed a node after 35 s, and now waits 70.
That page also names Kubernetes's 30 s. `levada dev` ends its node with SIGINT, and so does not drain.

**Later.** [D15](D15-a-drain-gave-up-after-five-seconds.md) replaced this fix and most of its tests.
