# 675. Attackers who never got into debt

**The problem.** With 1% each of hostile, lurking and unknown clients, the other clients should wait for under a second, from the attack's first second on. Earlier runs began the attack during the warm-up, and so left those seconds out.
Measured with no warm-up at `696d7f1`, first loads took 1.1 to 3.4 s at p99 on Ledgerwick. On Tallyboard, with 100 attackers of each kind, they took 8.7 s, and commits took 4 s.

All runs here are single ones of 60 s, with TLS and `--any-query`. The node had 3 cores of an 8-core VM. The VMs differed much in speed, so compare only the pairs, which each ran in turn on one VM.
[The measurements](0946-two-engines-on-eight-apps.md#under-attack) have the first runs and the last.

## Shares that add up to the whole node

Each user has a 400th of a core, counted at fixed prices, and gets into debt only by having more than that. But a profile showed the workers with one core of the three. The rest went to TLS handshakes, sockets, decoding
and garbage collection. Once the honest clients had had their part, 134 attackers each got about their share or less. So they stayed out of debt, and stood ahead of any newcomer whose first load took over 2 ms.
The scheduler's own test shows it: beside 100 attackers, on a core that is five times slower than the prices say, a first load that needs 40 ms took 2.4 s.

| option | verdict |
|---|---|
| A smaller share for everybody | [580](0580-one-scheduler.md) tried a 1,000th. Honest first loads then reach the greatest debt too, and some number of attackers still fills the node. |
| Charge the time that a task really took | Not built. It bills users for the collector, and does nothing about the cores that the workers never get. |
| Waiting pays off no debt while a user has tasks | Not built. On a node that honest users fill, one costly query would get a slice every 11 s. |
| **The same, but only beyond a tenth of a core for all such users together** | **Chosen** (`cf63097`). One such user keeps its share, and a hundred have a 1,400th each. |

That first load now takes under 50 ms. In the lab:

| p99, ms | commit | open | first load | waits of over a second |
|---|--:|--:|--:|--:|
| Tallyboard, [without](runs/attack-backlog-off-tallyboard.json) | 3,158 | 2,834 | 4,096 | 114,579 |
| … [with](runs/attack-backlog-on-tallyboard.json) | 1,328 | 1,272 | 2,489 | 24,999 |
| Ledgerwick, [without](runs/attack-backlog-off-ledgerwick.json) | 1,069 | 1,069 | 2,233 | 3,640 |
| … [with](runs/attack-backlog-on-ledgerwick.json) | 1,300 | 1,300 | 1,760 | 4,632 |

In the first of these the lab's own clients lagged by 3 s at p99, so not all of that gain is ours. On Ledgerwick only first loads gained.

## Workers that gave their cores away

We then sampled the node's counters five times a second. The attackers were now far in debt, but the queue was still late for a second or two in every five, and each time a garbage collection was running.
A hundred or more goroutines could then run, most of them for the attackers' connections. A worker yields after each half millisecond, and Go gives each of those a turn before the worker has its next. The three workers together had as little as 24 ms in 200.

A worker now keeps its core for a quarter of the time by which the queue is late, and for 8 ms at most (`7b3d5c4`). Users in debt cannot make the queue late, so their work still yields at once. Of 300 samples, those in which the queue was
over 100 ms late fell from 42 to 12 on Tallyboard, and from 13 to 7 on Ledgerwick. The samples were not kept. The clients' waits show a gain on Tallyboard, and none on Ledgerwick:

| p99, ms | commit | open | first load | waits of over a second |
|---|--:|--:|--:|--:|
| Tallyboard, [without](runs/attack-short-turns-tallyboard.json) | 1,961 | 2,489 | 5,087 | 21,398 |
| … [with](runs/attack-long-turns-tallyboard.json) | 1,141 | 1,117 | 3,756 | 10,255 |
| Ledgerwick, [without](runs/attack-short-turns-ledgerwick.json) | 679 | 939 | 1,545 | 253 |
| … [with](runs/attack-long-turns-ledgerwick.json) | 899 | 740 | 1,878 | 2,604 |

## What did not help

In the first five seconds, 500 to 900 of the attackers' sockets stood in the line of arriving clients. We let a newcomer pass the further sockets of users who keep arriving (`f0c8959`). Its test passed, but
[first loads in those seconds](runs/attack-long-turns-tallyboard.json) were no faster, most likely since 200 attackers' first sockets look like anybody's. We removed it (`19cb4da`).

Two small things went too. Under `--any-query`, a node matched each query against the declarations only to log it, which took 4% of its time even after the log was full. And the lab's attackers encoded each message once for each socket,
in the process that times the honest clients. They now send the same bytes for an eighth of the work.

## What is left

**The bound is missed.** No honest query was refused in any of these runs, but up to 1.4% of the waits were over a second in the last ones.

- In an attack's first five seconds, nothing tells attackers from newcomers, and first loads take up to 4.3 s.
- Connections are not in the scheduler. Handshakes, hellos and the garbage of both take about a core, and come before honest users' work.
- On Ledgerwick single waits reach 14 s. Some are of healthy clients on an attacker's account, which take turns with all attackers. We did not trace the longest.
