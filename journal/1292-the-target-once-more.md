# 1292. The target once more

**The question for separate machines.** [The last run](1190-the-target-on-the-flat-engine.md) showed four faults that one machine had not: a minute of catching up after a failover, handshakes that filled a VM, sockets dropped with no fault, and the cost of a standby.
Each has had a mend since. Do those hold over real links, with 200,000 clients? That takes the same machines as before.
