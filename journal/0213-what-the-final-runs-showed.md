# What the final runs showed

[947](0947-the-target-on-the-second-engine.md) has the figures. These are the causes, and what we would try next.

**The hot row still misses its second** in a quarter of the tries. During the final runs one host took 28% of its VM's time. That
machine's pace settled at 12,000 to 23,000 writes a second for each node, against 22,000 to 57,000 on the others, and it lost no packet.
Earlier in the day, the same VMs had missed none of 29 tries in one run. Balancing counts clients, so a slow machine gets as many as a quick one.
Giving it fewer is the next thing to try.

**A bolder pace was worse.** On those machines we changed the settings every 10 s, for eight hot rows each.

| | p99 of the hot row's second, median | last client, longest | packets dropped on the slow machine |
|---|---|---|---|
| as landed | 740 ms | 2.5 s | 9,199, none in the first minute |
| steps down of 1.5% | 620 ms | 2.2 s | 45,645, likewise |
| steps down of 2.5%, and a queue of 20 ms | 500 ms | 4.5 s | 91,589 |

The trace showed the senders no longer stopping while packets were lost. We think that the deeper queue had raised most sockets' usual round trips
by 20 ms, which ruled them out as probes, and that this outlasted the setting. So **a link that stays full for long can blind the pace**.
We kept the settings and moved that limit to 30 ms (`610b047`). The two runs of ten minutes, one before and one after, lost nothing.

**The spare's run that failed.** 24,939 clients never found a node. The slow machine's pace had sunk in the run before, connections are
taken in proportion to it, and so 27,000 new clients gave up their first dial there. The lab sends every second try, and every client that is shed, to the spare.
That was three quarters full before the death. It refused what it had no sockets for, as it should. The fault of ours was that a rate rises quickly
only in a burst, which a node with few clients never has. Connections are now taken at the first rate at least (`bf14727`). The next run also
started from restarted nodes, so it does not show that this is enough.

**Deaths near the limit of sockets are slow.** A node may have 17,700 here, and a survivor needs 16,700. Whenever the nodes were uneven, after a
return or a rolling restart, full ones turned thousands away, and the last client took 34 and 61 s instead of about 20. A refusal names a node with room, but
that knowledge is 2 s old. The rolling restart alone no longer leaves clients waiting: no hot row took over 2.3 s.

**A wait as long as a cut.** Twice at the small scale, one client seemed to wait until a cut-off node came back. No socket to that node was left.
We believe that a new client reached it in the instant after the repair, loaded its old version, and was then sent 20 s of commits, which the lab
counts from their own times. We did not confirm it.

**Not built:** clients that batch their closes, and nodes that know their neighbours ([210](0210-a-pace-that-listens-for-the-queue.md) says why); a way to
notice a dead node sooner than 4.8 s.
