# F3. Refusals starved the new copy

**How it showed.** After a new epoch, nodes that had no copy spent most of their cores on refusing the same clients again and again. With 8,800 TLS clients on two cores, the copy took two to three times as long as with none.

**Cause.** A client could wait at a node for only 5 s. It was then refused, after its handshake and its hello, and came back every 3 s.

**Fix.** A returning client waits at its node while no node has a copy (`NoneReady` in internal/gateway). The fix is older than this entry. The run that first showed the bug now had 187 and 5,301 refusals,
where it had over 22,000, and the copy took 1.5 times as long as with no clients.

**Test.** `TestAReturningClientWaitsWhileNoNodeHasACopy` fails without the fix. The run itself depends on the machine, and so is no test.

**What is left.** The first node with a copy still takes the whole crowd while it gives the others their checkpoints. In those two runs, on a busy machine, recovery took 23 and 54 s. That belongs to F2 and K1.

**Cost.** A waiting client keeps a socket and its hello in the node's memory.
