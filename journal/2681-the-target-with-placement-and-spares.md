# 2681. The target with placement and spare sockets

**The question for separate machines.** [The first table](2680-where-the-time-goes.md) showed four things that one machine had not: a Postgres filled by Levada's writes, a storm of logins after a failover, a drain that slowed everybody, and uneven deliveries.
Each has had a mend. With those, which of the target's bounds hold over real links, through ten steady minutes, the deletes, a silent machine, the same during a bulk job, a restart and a failover? And what does a sixth machine gain?
That takes the same machines, and one more for nodes.
