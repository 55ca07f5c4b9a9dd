# 2762. A flood of logins

**The problem.** In a failover on separate machines, with 25 nodes, the tailer needed 31 s to take a new slot. Making the slot took 0.2 s of that. Afterwards nodes said that they could not reach Postgres, and handed over 111,000 clients.
Earlier in that run a restarted node had spent 38 s on the checks that take 0.2 s here.

We had expected the waiting writes to be the flood ([1292](1292-the-target-once-more.md)). The logs showed something else. For minutes before the failover, nearly every node's logins timed out after 3 s, while the app's own writes, on connections that they had, took 150 ms.
One process of Postgres accepts all logins in turn, and forks even for a caller that has given up. Once its queue is longer than the callers' timeout, it does nothing but that.

| what kept the queue full, on each node | now |
|---|---|
| Up to 16 writes dialled at once, each again after 3 s. | Two dial at a time. For 250 ms after a failure, the others fail alike without asking. |
| A probe that took over 1 s closed all idle connections. | It closes only those that have not answered since it began. |
| The pool and the watchdog each tried a new primary twice a second, until the node followed it. | Each does so every 2 s. It is the log that takes a node there. |
| A node that lagged by 2 s asked Postgres why, twice a second. | It asks only if its copy stands still. |
| A node that waited for another's repair tried the lock twice a second. | Once a second. |

By these rules, the writes of a node whose logins all time out make 0.7 a second, in place of 5. With `sslmode=prefer` and a server without TLS, each costs two forks. **These are counts from the code and from a simulated clock.**

We then made a flood on one machine: Postgres on one core, 12 nodes, 2,400 clients and 270 client writes a second. Each build ran once, on a busy machine, and the new one also has the cheaper writes of journal 2763.
The old build logged in 3,939 times for writes and 670 times for control, and the lab itself could not log in, so it never reached the failover. The new one logged in 267 and 373 times.
Its failover ended with no node handing over (tailer 2.9 s, repair 5.3 s). That run was not valid all the same: the starved Postgres took 92 of 333 direct writes a second, and writes settled in 10 s at the median and 81 s at p99.

The tailer now opens four of its connections at once. It also no longer takes the slot from an owner that it has heard meanwhile, which had cost 2 s.

**A slow Postgres moves no client.** Any answer on any write connection now counts as reaching Postgres. Another node counts as better off only if it has reached Postgres since before this node lost it, or for 15 s.
A node that is cut off by itself hands its clients over as soon as before.

## The writes of an outage

Each write that came during an outage failed, was taken out of the [groups](1072-writes-that-share-a-transaction.md), and was retried by itself. Such writes now wait, and one of them asks Postgres.
Afterwards 32 go on at a time, of which at most four run outside groups. Each keeps its place for as long as the node lags beyond 200 ms, so a backlog yields to the slot's sender.

We tried it with an outage of 18 s, 900 writes a second and four nodes, all on nine cores. During the outage the nodes used 1.6 cores, for 3.3 before. The backlog's median wait rose from 13 to 17 s, and its p99 fell from 31 to 26 s.
That version kept each place for the whole lag, which is why we added the 200 ms. The commits' waits were no better: that machine was short of cores everywhere, and not only in Postgres. So the gain beside a saturated Postgres is not measured.
Mutators do not wait in this way, since their backend may still reach Postgres.

**That rule first also caught a node that had only just started,** so in a new cluster a node that was cut off kept its clients for 14 s. A node now says whether it has ever lost Postgres.
