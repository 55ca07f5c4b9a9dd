# F3. Refusals starved the new copy

**Found by.** The review of b9051ec.

**How it showed.** After a new epoch, nodes that had no copy spent most of their cores on refusing the same clients again and again. With 8,800 TLS clients on two cores, the copy took two to three times as long as with none.

**Cause.** A client could wait at a node for only 5 s. It was then refused, after its handshake and its hello, and came back every 3 s.

**Fix.** A returning client waits at its node while no node has a copy (`Outage` in internal/gateway). The fix is older than this entry. The run that first showed the bug now had 187 and 5,301 refusals,
where it had over 22,000, and the copy took 1.5 times as long as with no clients.

**Test.** `TestAReturningClientWaitsWhileNoNodeHasACopy` fails without the fix. The run itself depends on the machine, and so is no test.

**What was left.** The first node with a copy still took the whole crowd, and recovery took 23 and 54 s. With [K1](K1-a-failover-fed-on-itself.md) mended, the same run took 18.5 s. No client was refused,
and the copy took 7.3 s, against 6.7 with no clients.

**Cost.** A waiting client keeps a socket and its hello in the node's memory.
