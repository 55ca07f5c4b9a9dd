# 2896. The target on full machines

**The question for separate machines.** Since [2895](2895-the-release-on-the-same-machines.md), a node on a full machine keeps fewer threads and delays changes longer, a slow node takes no arrivals, and a crowd loads a few clients at a time.
Each was judged on one machine. With those, which of the target's bounds hold over real links, through ten steady minutes, the deletes, a silent machine, the same during a bulk job, a rolling restart and a failover?
That takes the target's five machines of nodes, and about 90 more cores.
