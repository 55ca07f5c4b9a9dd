# 1190. The target on the flat engine

**The question for separate machines.** On one machine a frame crosses loopback, a killed node resets its sockets at once, and one survivor takes the whole crowd. The target differs in each.
Do fan-out and recovery hold over real links, with 200,000 clients on fifteen nodes, when a machine falls silent, when all restart, and when a failover loses the slot at 50 million rows?
The last such run ([947](0947-the-target-on-the-second-engine.md)) failed all three. The smallest set that answers this is the target's own five machines of nodes, with about 90 more cores for Postgres, the log and the load.

**The answer is no, though all three are much nearer.** Of the target's bounds, only the share resent, the reads of Postgres and the answers hold.

## The runs

The machines were as in 947, and `scripts/target.sh` ran the parts. A fixed loop took 0.66 to 1.03 s on the nodes' VMs, and 0.50 on the quietest of the set. In the steady run their hosts took up to 12% of the time.
The tailers and log servers ran `35ff9cb3` throughout. Waits are in ms, and leave out the failure window.

| run | nodes' commit | standby | median; p99 | without the hot row | clients a core | KB | states compared with SQL |
|---|---|---|--:|--:|--:|--:|---|
| a minute; **not valid** | `35ff9cb3` | yes | 115; 512 | 273 | 11,600 | 95 | 40 |
| 110 s, with a death at their end | `92175941` | yes | 134; 490 | 279 | 10,500 | 116 | 30 |
| [75 s, with a death](runs/target-death.json) | `40176314` | yes | 170; 756 | 546 | 9,500 | 123 | 30 |
| restarts, and a failover | `40176314` | yes | 177; 709 | | | | **none** |
| [ten steady minutes](runs/target-steady.json) | `36ce7677` | no | 83; 490 | 279 | 10,400 | 103 | 100 |
| a second failover | `36ce7677` | yes | | | | | **none** |

No comparison found a wrong answer. The first run made only 2,400 commits a second, since the lab's 50 connections for direct writes were too few beside a standby. The others had 128, by `--writers 16`. We did not run the minute of only deletes.

**Steady load.** The hot row's median try took 693 ms, and its worst 3.1 s. **8,235 connections were dropped** with no fault, because clients took their node for silent. About 3,300 of them went within five seconds. We did not find whether a VM or a node had stood still.
With a synchronous standby the median was 30 to 90 ms longer. For each batch the tailer then makes three round trips in turn, of which one waits for the standby. We believe that is the cause.

## A machine falls silent

| | until the last is current | the others' p99 | resent |
|---|--:|--:|--:|
| 947 | 43 to 90 s | 3.0 s | 13.6% |
| the load stopped 6 s after the death, by our mistake | 14.0 s | 6.6 s | 6.6% |
| under full load throughout | 25.6 s | 3.7 s | 8.3% |

The link was not the limit. The survivors' VMs were full, with about 25 threads ready on 8 cores, since each of a VM's three nodes takes all eight for its own. A node got two cores.
It shook hands for 4 s and loaded almost nobody, while its own clients' work was up to 1.2 s late. Then it resumed 350 clients a second. In the second death 164 clients left before an update had reached them.

When the load had stopped, a node still resumed only 600 a second, with all of its 32 turns out. **So there are now 96 turns.** On one machine, the only runs that beat 0.1.0 had had 96 too ([1100](1100-what-a-crowd-waits-for.md)). We have no pair of runs that shows this change alone.

## Restarts

We restarted six of the fifteen nodes in turn, each in about 25 s. **No connection was dropped.** The p99 of single seconds was 0.6 to 1.4 s meanwhile, and had been up to 1.0 before.

## Two failovers

[Their logs](runs/target-failovers.txt). The sockets stayed open, but for a handful.

| seconds for | the first | the second |
|---|--:|--:|
| stopping the primary, handing over the lab's slot and promoting | 26 | 10 |
| a tailer to hold a new slot | **82** | **4** |
| the scan of 50 million rows | 32 | 25 |
| the nodes to catch up | 55 | about 65 |
| all | 195 | about 105 |

**The first was a livelock that one machine had never shown.** A node writes only in the history that its copy follows, and each waiting write opened a connection to learn that Postgres had another. Fifteen nodes kept the new primary forking, at a load of 36.
A login then took seconds. The tailer holds its lock in a session that Postgres ends after 3 s of idleness, to guard against a frozen holder, and it left that session idle while it opened its other connections. So each try lost the lock.

There are two mends. A node now looks for its history twice a second, however many writes wait. And a tailer pings the lock's session while it opens connections. The second failover had only the first mend, so that alone took 82 s to 4.

**What is left is the catching up.** The second repair had only 23,144 changes, and 30 s of commits lay behind it. Yet the nodes were full for over a minute, and refused about 400,000 queries as `overloaded`.
It was not rehydration: one node had rehydrated 6,730 of its 230,000 views since its start. We have no profile of that minute, and it is the next thing to look at.

Neither failover was checked against SQL. In the first, ten histories could not be recorded. In the second, the lab's own slot had read commits that the standby lacked, so its times come from the logs.

## A slow disk

**The question:** does [a copy within a budget](1130-a-copy-on-disk.md) hold where the disk is really slow? One machine cannot say, since its host may cache the disk. It took three small machines and `scripts/large-copy.sh`, without TLS.

With 7.6 GB on 4 GiB, one core and 3,000 IOPS, [the commit p99 was 146 ms](runs/large-copy-budget.json), where [it had been 36 s](runs/large-copy-slow-disk.json). No connection was dropped, and no answer was wrong.
Twelve queries were refused as `overloaded` while the 2,000 clients first came, and a first load took 2.2 s at the p99. So the bound of no miss is not met.
