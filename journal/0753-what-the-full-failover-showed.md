# 753. What a failover at full size showed

**The test.** We failed Postgres over under the target's load, at `1d4d339`. The slot was lost, so all 15 nodes needed a new copy. [The page on the target](0947-the-target-on-the-second-engine.md#postgres-fails-over) has the figures: after six minutes, a fifth of the clients were served.
On one machine, with a small database, the same fault is over in seconds. Neither cause below can show there.

**Refusing a client costs a handshake.** The first node had its copy after a minute. The other 14 had to fetch it from nodes that had one, while up to 200,000 clients dialed them, each at least every 5 s.
A node answers `unavailable` only after TLS. In a profile of a node without a copy, handshakes took 54% of 1.4 cores, and there were three such nodes on a machine. Passing one copy on took 60 to 90 s, against 35 to 65 s with no clients,
and each source serves one node at a time. So the nodes with a copy could at best double every 80 s.

**A silent host hides the rest of the list.** We destroyed the old primary's VM during the run, only to save its cost. Until then it had refused connections, and the driver had gone on to the standby at once.
Now each try spent its whole deadline on the first host. The nine nodes that were not yet serving stayed so for six minutes, until we put a machine at that address again.
That is mended in `bd97bdf`, which passes over a silent host. We have not repeated the run.

**What we would try.** We have built neither.

- Tell a refused client to wait for as long as a copy is likely to take, or close its connection before the handshake.
- Go on serving the old copy, with writes waiting, until the new one is ready. That needs disk for both.

**Two faults of the lab.** It gives the clients five minutes to converge, and then leaves no report. And it ends a run when one machine of clients is lost, which cost us the comparison with `18a7216`. The rolling restart was lost with three VMs.

**A mistake of ours.** In a rehearsal, our script restarted the nodes on wrong ports. The lab rightly failed that run, for clients that were never served. We mended the script, and ran [the rehearsal](runs/failover-small.json) again.
