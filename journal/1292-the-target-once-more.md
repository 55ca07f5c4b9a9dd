# 1292. The target once more

**The question for separate machines.** [The last run](1190-the-target-on-the-flat-engine.md) showed four faults that one machine had not: a minute of catching up after a failover, handshakes that filled a VM, sockets dropped with no fault, and the cost of a standby.
Each has had a mend since. Do those hold over real links, with 200,000 clients? That takes the same machines as before.

**Catching up is mended, and restarts drop nobody. The other bounds on time are still missed,** and the failover showed a new fault.

## The runs

Postgres had a synchronous standby throughout. The tailers and log servers ran `27dcc880`. Waits are in ms, and leave out the failure window.

| run | nodes' commit | median; p99 | without the hot row | clients a core | dropped with no fault | states compared with SQL |
|---|---|--:|--:|--:|--:|--:|
| [90 s, with a death](runs/last-target-death.json) | `27dcc880` | 125; 523 | 332 | 11,000 | 0 | 30 |
| [a minute of deletes](runs/last-target-deletes.json) | `27dcc880` | 99; 450 | 245 | 12,800 | 0 | 30 |
| ten steady minutes | `30265160` | 99; 501 | 354 | 11,000 | 5,533 | 100 |
| [ten steady minutes](runs/last-target-steady.json) | `83b3be5f` | 93; 512 | 311 | 10,900 | 5,833 | 60 |
| [75 s, with a death](runs/last-target-second-death.json); **not valid** | `83b3be5f` | 256; 825 | 709 | 9,700 | | 30 |
| [restarts](runs/last-target-restarts.json) | `83b3be5f` | 101; 571 | 347 | 9,000 | 0 | 30 |
| [a failover](runs/last-target-failover.json); **not valid** | `83b3be5f` | | | | | **none** |

No comparison found a wrong answer. The first three builds still had [couriers](1230-the-echoes-of-a-hot-row.md). The first steady run also had 14 updates that never arrived, and a hot row of 10.9 s.
With a standby, the steady median was 115 to 170 ms in 1190, and is now 93 to 99 ([1290](1290-one-round-trip-beside-a-standby.md)). These are other hosts, so that is no pair of runs.

## Why sockets drop with no fault

In the second steady run, a small program on each VM noted each second how long it had overslept, and how much time the host had taken. The drops came in two moments.
In both, the host was taking 35 to 42% of one VM of nodes. In the first, that VM's incoming packets fell from about 70,000 a second to 38,000.

Our guess in [1211](1211-whom-a-heartbeat-waits-for.md), that a VM stands still, was wrong: none overslept by more than 47 ms then. A VM whose link is carried by its own cores seems to fall behind on packets when it loses a third of them.
In the first steady run, clients waited 10 s while the engines counted one long wait in all, which fits that. Moving those clients is what the design intends, but the bound counts it.

## A machine falls silent

| | the lab's recovery | the longest wait for a commit | the others' p99 | resent |
|---|--:|--:|--:|--:|
| 1190 | 25.6 s | | 3.7 s | 8.3% |
| the first | 30.6 s | 18.5 s | 1.3 s | 8.7% |
| the second | 41.5 s | 41.5 s | 2.0 s | 12.4% |

In the first, the waits shrink to nothing 19 s after the death, but for one second whose longest is 18 s. That second makes the 30.6. The survivors' VMs were over 90% busy, and hydration was a fifth of a node's time.
In the second, Postgres made only 1,560 of the 2,000 direct writes a second, and waits were long outside the failure too. We did not find why. So the others fare better, and **recovery is no faster.**

## Restarts

All fifteen nodes restarted in turn, in 23 s each. No connection was dropped. The p99 was over 1 s in 7 of 430 seconds, and at worst 1.7 s. The longest wait was 20 s, and we did not trace it.

## The failover

| seconds for | 1190 | now |
|---|--:|--:|
| stopping the primary, handing over the lab's slot and promoting | 10 | 26 |
| a tailer to hold a new slot | 4 | 6 |
| the scan of 50 million rows | 25 | 26 |
| the nodes to catch up | about 65 | about 10 |
| queries refused | 400,000 | 0 |

[Rounds](1210-a-tick-waits-for-the-last-ones-round.md) did what they should. But all nodes now began a minute of waiting writes at once, on a Postgres that was already short of its rate. Its load rose to 70.
Thirteen of fifteen nodes went 2 s without an answer from it while another had one. So they took themselves to be cut off, sent their clients away and took no new ones.
The others could not hold those. Only 170,000 clients were served until the load stopped, and the lab ran out of files, so nothing was checked. This is the open bug K14.

A mend must let a node keep its clients when most of its peers have the same trouble. We did not build that.

1190 said that the lab's slot had run ahead of the standby. That was wrong: the lab had misread the history of a second promotion.

## A slow disk

The run of 1190 on `83b3be5f` had [no miss](runs/large-copy-rounds.json), since a query is no longer refused for waiting its turn. Its commit p99 was 240 ms, for 146 before. A first load took 1.4 s at the p99, for 2.2.
