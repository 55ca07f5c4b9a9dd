# A dead machine took the rest with it

**Problem.** The first silent death of a machine, at 200,000 clients with 1,000 new ones a second (`ee1f7b3`), left 11,000
served. It took 166 s until all were current. There were 1.9 million failed tries to connect, and 29% of the first loads
were sent again. No answer was wrong.

The pace of [120](0120-the-link-overflows.md) covered frames, and nothing else. Handshakes, hellos, closes and their
retransmissions went around it. The survivors' links overflowed, their own clients missed a beat and joined the storm,
and nodes lost their connection to the log and fell 25 s behind. Once everyone is reconnecting, the cause no longer matters.

Two things made it worse. A client leaves after 4 s of silence and a beat comes every 2.5 s, so it has 1.5 s to spare,
which is a full queue and two retransmissions. And nodes on VMs that were losing 12% of their time to the host took
that for load, and started a second loop: 1.6 cores for a node instead of 1.1, just when there was none to spare.

**Second try** (`633b717`). We changed several things at once, since a run costs minutes; we do not know what each is worth.

- Connections are accepted only as fast as the link has room, counting 16 frames for each. The backlog is a second's
  worth. The kernel ignores the rest, which is free. With a long backlog, each would be served after its client had left.
- The gap between patches goes on growing, to 375 ms, when a node uses 90% of its pace.
- New flags `--beat 6s` and `--loops 1`, and the nodes were held to six of the eight cores.

The others now kept their sockets, but the last of the dead machine's clients took 74 s. A node loaded about 110
clients a second, of which 83 were the run's newcomers. Its loop was busy 85% of the time by the clock and 38% by the profile:
holding the nodes to six cores had been a wrong guess, and left them waiting for a core while the machine was 16% idle.
And only 32 openings went out in each round of the loop, which fits the 3,500 views a second that we saw.

**Third try** (`035907a`): 128 openings at once, all eight cores, and ticks of 20 ms. [947](0947-the-target-on-the-second-engine.md)
has the results.

**What it costs.** With a beat of 6 s a client needs 9.6 s to notice a dead node, so the aim of 5 s is out of reach. It is
a flag, not the default: on a network that does not lose packets in bursts, 2.5 s is better. It also suits this workload,
whose hot row reaches three clients in four every 5 s and so spares them their beats.
