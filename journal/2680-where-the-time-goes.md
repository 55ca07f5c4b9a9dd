# 2680. Where the time goes on the target

**The question for separate machines.** The target was last run at `83b3be5f` ([1292](1292-the-target-once-more.md)). Since then it has gained the fence, crowd mode and bursts that go first, each judged on one machine, where a frame crosses loopback and a killed node resets its sockets at once.
With 200,000 clients over real links, where does the time of a commit, a hot row, a silent machine and a failover go, and how far is each from what the hardware could do? The answer chooses the next work on speed.
The smallest cluster that answers it is the target's own five machines of nodes, with about 85 more cores for Postgres, the log and the load.
