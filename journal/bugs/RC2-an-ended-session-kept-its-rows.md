# RC2. A device was told that its session had ended, but kept its rows

**Found by.** An independent tester of rules on a cluster.

**How it showed.** The client reported "the session has ended", and its queries stayed complete with all their rows. That took a ban while the socket was busy, a fresh token that failed the rule,
or a write just after a ban of which the node had yet to hear.

**Cause.** Only a last patch emptied the replica. Each way closed the socket without one: by the farewell's timer, by the path for newcomers, or by the writer's timer. GD2's fix had mended a fourth way.

**Fix.** The error has `no_session`, and both clients then empty their replica and its storage themselves. All senders of that error use one constructor.
The farewell stays, since its patch settles the writes that were saved, but no row depends on it.

**Tests.** `TestTheEndOfASessionTakesTheRowsAndLeavesTheWrites`, and "a device whose fresh token has no session forgets its rows" in packages/server/test/sessions.test.ts.

**Cost.** A device whose session comes back loads its rows again. That now includes one that was offline, and returns with a token that has no session.
