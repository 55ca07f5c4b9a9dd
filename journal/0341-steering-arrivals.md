# Steering arrivals

**Problem.** Balancing counted clients, so the slowest machine set the p99 and the time of a recovery. And its only tool was shedding,
which drops a socket and loads the client twice.

**Steering** (`8752f2f`). A node that has more than its share answers an arriving client's hello with another node's name. That costs a
few round trips. A client says in its hello whether it may be sent on: only if it has other addresses, and only once, so none is ever locked out.
Shedding now does only what arrivals leave undone, and never for speed alone.

A node that can write to an equal share of the clients in a third of a second is as good as any. A slower one gets fewer in proportion, down to half.

Each row is one run at the full target with [one slow machine](0340-a-slow-machine-made-on-purpose.md), on the same VMs. After 107 to 171 s a quick
machine dies. These runs were not compared with SQL.

| | a slow node's clients | commit p99, ms | hot row: median, longest | recovery, s | the others' p99 then, ms |
|---|---|---|---|---|---|
| `86ef3ec` | 13,300 | 724 | 899, 1,763 | 23.6 | 2,139 |
| steering by the pace, and lanes in order of addresses | 12,000 | 325 | 622, 1,058 | 19.7 | 1,838 |
| the same again | | 325 | 679, 1,042 | 25.5 | 1,328 |
| by real speed; a crowd is sent to shorter lines; records are read late | 7,900 | 273 | 622, 708 | **36.3** | 724 |
| … and quick nodes keep 22% of their sockets free | 11,100 | 512 | 773, 1,830 | 22.9 | 807 |

The last is nearly what landed (`de72a9f`). In that run the slow VM was slower still: it made 8,000 writes a second for a node, against 18,000 in the
run before, and dropped 131 clients. So the rows do not compare as well as we would like.

**The pace is not the speed.** It rises while the link does not back up, so a node that was short of cores had 62,000 and made a fraction of that.
A node now tells the others what it has really written in bursts. One that has had no burst counts as quick.

**The best steady run had the worst death.** A node may have 17,744 sockets here. The quick ones had 14,700, so they were full at once, and the slow machine had to load
6,000 clients for each node. With that limit, four machines hold 200,000 only if the slowest takes 40,000, and it is quicker to have them
already. So a node gets more than an equal share only up to 78% of its limit. With a higher limit of open files this costs nothing.

**Shorter lines.** A dead machine's clients divide equally, and the slow machine took 18 s for what the others did in 6. A node now tells its load up to four times
a second while that changes, and sends arrivals on while its line is far longer than another's. A full one names those with sockets left; before,
it named nobody in a storm, since all had lines. We first timed a line by the mean of the latest loads. That swung from 0.7 to 23 s within a second, and
equal nodes sent each other thousands. A line is now its length over the node's speed, and must differ by half.

**Records are read late.** A node read the record of every client as it came, 3,000 within three seconds. In those seconds the slow machine's ticks fell over 2 s behind.
Now only the first 256 in the line have theirs read. The backlog of connections also follows the rate of accepting, and holds 1.5 s of them instead of a quarter.
We did not measure these apart.

**We sent the crowd to the dead.** On five quick machines, deaths took 16.3 to 18.6 s at `09d3abe`, where the old code had taken 11.8. Every trial above had a slow
machine, which hid that. A dead node's last report is kept for 6 s, and shows no line at all. So it got the clients that were sent on, and each waited out a dial of 3 s.
That, and not only the swinging mean, is probably why equal nodes had been sending thousands away.

The fix (`20492c8`) is to name no node whose report is overdue by a quarter of a round. With it, three deaths took 10.3, 11.8 and 10.7 s, and one with the slow machine 19.1 s, with the others' p99 at 583 ms.
The steady p99 of that run was 378 ms, and its longest hot row 1,298. For quick machines, then, all this is worth a second at most, and a spare took 20.5 s against 20.7.

**Not tried:** noticing a death sooner. Clients that are busy could be promised quicker beats, but the last to notice would still take 4.8 s.
