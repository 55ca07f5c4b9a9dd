# 1190. The target on the flat engine

**The question for separate machines.** On one machine a frame crosses loopback, a killed node resets its sockets at once, and one survivor takes the whole crowd. The target differs in each.
Do fan-out and recovery hold over real links, with 200,000 clients on fifteen nodes, when a machine falls silent, when all restart, and when a failover loses the slot at 50 million rows?
The last such run ([947](947-the-target-on-the-second-engine.md)) failed all three. The smallest set that answers this is the target's own five machines of nodes, with about 90 more cores for Postgres, the log and the load.
