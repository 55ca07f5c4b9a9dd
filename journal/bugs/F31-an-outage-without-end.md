# F31. A node that never got its copy kept clients waiting for ever

**Found by.** A tester of an earlier fix.

**How it showed.** By reading the fix of [K1](K1-a-failover-fed-on-itself.md), and then in a test of the balancer. Once all nodes had lacked a copy, as at a cluster's first start, a node counted as in an outage until it had its own.
One with a full disk therefore did so for ever. Each returning client that dialed it waited for seconds, and for 45 s if the other nodes were strained, where it had been refused at once.

**Fix.** An outage ends ten minutes after another node has a copy (`longestOutage` in internal/node). At full size, passing the copy on takes about three.

**Test.** The last case of `TestAnOutageLastsUntilTheNodeHasItsOwnCopy`.

**Cost.** Where passing a copy on takes over ten minutes, the remaining nodes refuse their clients, which then go from node to node.
