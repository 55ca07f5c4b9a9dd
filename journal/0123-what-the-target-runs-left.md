# What the runs at full size left open

[947](0947-the-target-on-the-second-engine.md) has the figures. These are the causes that we know, and what we would try next.

**The hot row misses its second** in a third of the tries. The step of slowing in [120](0120-the-link-overflows.md) wears off in 20 s,
and one machine that stalls now and then stays slow: in the ten minutes it sent 35,000 packets a second where the others sent 40,000.
On two quiet machines the last client had the row within 673 ms every time. A quicker recovery from a lone overflow is
the next thing to try. We did not, because it could bring back the collapse of [121](0121-a-dead-machine-took-the-rest-with-it.md).

**A thousand readers** overloaded the log's servers. We had taken the batch gap of 5 ms for free, since it was with 18
nodes. It is a message for every reader, so 200,000 a second in all. The measurement made before any code had used 50 ms.
The gap is now a flag (`efe90aa`), but that guess was at best half right: at 50 ms it failed too. The servers' logs show gets of
stored batches taking 2 s, and routes going stale. Nothing bounds how much gap filling all readers together may ask of a server.
That is the first thing to fix, and then to try larger servers.

**The tailer's death** costs 1.5 s at 3,000 commits a second, against 0.6 s on one machine. Half is the standby's patience. The rest is
probably Postgres decoding again from the slot's restart point, which was 179 MB back when we looked.

**Records filled their disk.** A run makes 1,000 new devices a second, and each record is kept for a week. After 25 minutes
of load the table had 21 GB. Nothing but resumes' speed depended on it, but nothing bounds it by size either.

**Samples of a minute in a run with no miss** looked like a lost wake-up. The lab now says what kind of row a late sample was of.
In the ten minutes all 62 were rows new to the client, and none was a row that it held.

**Clients "without a node" at a run's end** failed three runs. In two, nodes were still shedding when the lab stopped its clients, so
some were between two nodes at that instant; in the first, the link was still dropping them. The lab now gives those the
rest of the same 60 s that it gives everyone to converge.

**Our own mistakes.** The small cluster's records never started, for lack of memory. Direct writers on the checker's machine
fell short. And an interrupted run left the checker's database behind, so the last growth runs could not be compared with SQL.
