# K1. The recovery from a failover fed on itself

**Found by.** It was a known issue, which the review of b9051ec listed.

**How it showed.** Six minutes after [a failover at full size](../0753-what-the-full-failover-showed.md), 40,000 of 200,000 clients were served. On one machine, with four nodes of one core and an RSA certificate,
3,255 of 22,000 were served after 133 s, and had dialed in vain 483,606 times. The lab then gave up.

**Causes.** There were four, and each made the others worse.

1. Nodes signed handshakes for clients that had gone ([F10](F10-handshakes-for-clients-that-had-gone.md)).
2. A node kept its clients waiting only until 4 s after another had a copy. It then refused them all, and they went from node to node, with a handshake and a hello at each, until they found that one.
3. That node got everybody's clients and kept them in its line ([F2](F2-a-line-that-nobody-left.md)), while the others waited for its checkpoint. And since waiting clients count as clients, it gave that at the pace which is meant to protect them.
4. Each waiting client looked for the copy ten times a second, on the cores that were making it.

**Fix.** Once all nodes have lacked a copy, each keeps its clients until it has its own (`inOutage` in internal/node). Meanwhile it sends on only what the ready nodes can load without a line, which is 400 clients in 2 s for each.
A checkpoint is not paced while more clients wait at nodes without a copy than its source serves. One waiting client looks for the copy on behalf of all.

**Runs.** All are Tallyboard with `--tls --rsa --fault failover-postgres` and nodes of one core, on eight cores that other work also used. Recovery counts from when the standby was promoted. Each is one run.

| nodes | clients | scale | before | after |
|--:|--:|--:|---|---|
| 3 | 15,000 | 0.05 | 53 s | within 30 s, by under a second |
| 3 | 16,500 | 0.025 | 34 s | within 30 s, by about a second |
| 4 | 17,600 | 0.05 | 47 s | **35 s** |
| 4 | 22,000 | 0.05 | a seventh were served after 133 s | **43 s** |

The first is `scripts/crowd.sh`. In it the new epoch began after 2 s, the copy took 12 s, the two checkpoints 1.5 s, and loading the clients the rest. The others' commits took 245 ms at p99 meanwhile.
The last two missed the 30 s. The lab's clients had only four cores there, and lagged by 5 and 7 s. We profiled the third: those cores were never idle, while the nodes' were for up to 30% of the time, and signed about once for each client.
With ECDSA and a lost slot, 8,800 clients on two nodes took 18.5 s, and none was refused ([F3](F3-refusals-starved-the-new-copy.md)).

**Not repeated at full size.** There the first copy takes a minute, and a checkpoint 35 to 65 s, which the nodes pass on in four generations. No client can be current before its node has a copy, so a failover that loses the slot
will still take minutes with 50 million rows. Postgres 17 can keep the slot.

**Tests.** `TestAnOutageLastsUntilTheNodeHasItsOwnCopy`, `TestTheFirstNodeWithACopyIsNotSwamped`, `TestACrowdThatWaitsForACopyCostsNoMoreThanOneClientAndCanBeSentOn`, and those of F10 and F2. The run is judged by the clock, and so is not in CI.

**Cost.** If a node never gets its copy after an outage, its clients leave it at 200 a second for each ready node, and the last after 45 s. The first node's own clients share its disk and network with an unpaced checkpoint.

**What is still open.** The collapse is gone, but the 30 s of docs/faults.md are still missed, by the last two runs above and by any large database. So K1 stays a known issue. Its test, `lab/known/k1.sh`, drops the slot under 15 million rows
and only 300 clients, so that the lab is not short of cores. On nodes of one core the copy took 35 s, and recovery 41 s. With half the rows they took 18 and 23 s.
A node that has lost its slot cannot tell which rows changed meanwhile, so it must read them all, and no fixed time can hold for every size. Only a faster copy would move the limit.

**The attack** also found [F31](F31-an-outage-without-end.md).

**Closed** by [repairing copies in place](../1080-repairing-a-copy-in-place.md). That test then passed, in 6.2 s, and went; the fault `lose-slot` now requires that no socket closes.
