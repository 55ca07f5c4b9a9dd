# 3642. The bounds at full size

**The question for separate machines.** Fences now overlap, a write costs Postgres a third less, and a node does less for each client. Do the bounds hold over real links, on eight machines and on five,
through ten steady minutes, a silent machine, a slow one, a rolling restart and a failover? And how many more clients does a core serve than at f8299e67, on the same VMs?
It takes eight machines of nodes, and ten of load, since [seven lost packets](3641-the-mended-overload-at-full-size.md).
