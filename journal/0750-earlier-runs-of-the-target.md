# 750. Earlier runs of the target

[The page on the target](0947-the-target-on-the-second-engine.md) has only the latest runs. This entry keeps what that page said before: two runs of the rebuilt engine at `3a9305d`, and all the runs of the engine up to `18a7216`.
The load is Tallyboard at scale 1, on five 8-core VMs with three nodes each, and every flag is at its default.

## The rebuilt engine, before it was tuned

**It misses nearly every bound of this target, and is slower here than the last engine.** These are the only two runs of `3a9305d`, both with TLS, on [the same kinds of machine](#the-machines) but with no spare:
[ten minutes of steady load](runs/target-steady.json), and [70 s in which one machine falls silent](runs/target-death.json). The figures of `18a7216` were measured by others, on another day and without TLS.

| | `3a9305d` | `18a7216` | bound |
|---|---|---|---|
| commit to client, p99 | **571 ms** | 362 ms | 500 ms |
| … without the hot row | **459 ms** | 197 ms | 200 ms |
| query opened to complete, p99 | **339 ms** | 85 ms | 250 ms |
| write sent to settled, p99 | **404 ms** | 115 ms | 250 ms |
| first load, p99 | **899 ms** | 170 ms | 500 ms |
| the hot row, to the last of 150,000 clients | **2.5 s**; the median try took 0.5 s | 0.8 s | 1 s |
| clients for each busy core | **11,900** | 14,100 | 15,000 |
| memory for each client | **252 KB** | 136 KB | 100 KB |
| a dead machine's 39,400 clients are current again | **45 s** | 17.5 s | 8 s |
| … bytes resent | **14%** | 7.3% | 10% |
| … commit to the other clients meanwhile, p99 | **3.7 s** | 0.8 s | 1 s |
| reads of the app's tables; wrong answers | 0; 0 | 0; 0 | 0; 0 |

The steady run had no miss, and its longest wait was 8.5 s. The checker compared 300 states and 297 snapshots of clients with SQL. Postgres or the lab itself stood still in 16 of the 600 seconds.

After the death, six updates had not arrived when their clients left. The surviving nodes fell 2 to 4 s behind, and some then asked their own clients to move, because another node was less behind. There were 17,327 hand-overs,
each of which opens a client's queries once more. The load processes were short of cores in that run, and added 57 ms at p99.

## The last engine

**The rest of this entry is of the engine up to `18a7216`, without TLS, and against the looser bounds of that time.**

**The hosts of these VMs matter more than our code.** On quiet ones (`09d3abe`), every bound held: through ten minutes of steady load,
three deaths of a machine (but for some hand-overs after them), and a spare's run. The aims of 5 s for a recovery and 50 KB for a client were missed. On busy ones, an older build (`8c3074a`) missed
the bounds for the hot row, a recovery, what is resent, and growth. Nearly the same build (`86ef3ec`) kept the first three on the quiet hosts too, and we could not
get the busy ones back. So what the later changes are worth was measured with [a machine slowed on purpose](#with-one-slow-machine).
No run that was checked found a wrong row, or a lost or doubled write.

## The machines

Beside the nodes' five and a spare (8 cores, 32 GiB): Postgres 15 and the checker's (8 cores each), three log servers with a tailer
each (2), the records (2 or 4), the direct writers (4), the observer (8), and 14 for the clients (4).

They are shared AMD EPYC VMs, 1 to 2 ms apart, whose packets go through a tunnel on their own cores. One carries 50,000 to 150,000
frames a second, depending on its host and the minute. **The slowest machine sets most figures here.** The quiet hosts took 1 to 2% of a node machine's time.
The busy ones took up to 20% of four, and 28% of the fifth's. We tuned nothing on any.

Every client is sampled and checks every digest. Unless it says otherwise, 1,000 clients are replaced by new ones each second. That
makes 37,000 opens a second, not the target's 15,000. Clocks agreed within 4 ms. Each figure is from one run.

## Steady load

| ms, at p99 | quiet hosts: `09d3abe` | … without ordering by address | busy hosts: `8c3074a` | `74e1d92` | bound | aim |
|---|---|---|---|---|---|---|
| seconds | 600 | 120 | 600 | 600 | | |
| commit to client | 251 | 273 | 523 | 558 | 1,000 | |
| … without the hot row | 117 | 146 | 370 | 362 | | 250 |
| query opened to complete | 36 | 37 | 159 | 162 | 1,000 | 250 |
| write sent to settled | 64 | 56 | 193 | 197 | 1,000 | 250 |
| first load | 70 | 110 | 262 | 279 | 2,000 | 500 |
| hot row, to the last of 150,000: the longest | 604 | 547 | **1,293** | **1,301** | 1,000 | 500, missed |
| … tries over 1 s | 0 of 120 | 0 of 24 | **30** of 120 | **28** of 120 | | |
| clients for each core | 19,194 | 19,831 | 12,642 | 11,406 | 7,000 | 15,000 |
| KB for each client | 136 | 133 | 139 | 139 | 200 | 50, missed |

**The first column gains from the lab's having only 14 addresses.** A node writes to one address at a time, which lets the tunnel bundle packets
([340](0340-a-slow-machine-made-on-purpose.md)). Clients behind a few proxies may gain likewise; browsers that connect directly do not. For those, read the second
column, which is the same build with that left out.

In the first, the median commit took 49 ms and the median hot row 362. There was no miss, no read of Postgres, and under one packet a second dropped by a
node's machine. The checker compared 1,500 states (34,929 queries) with SQL and followed 1,296 writes: no violation. The late samples that the lab names were all of rows new to the client.
The longest was 18.5 s. Before SQL had shown which rows were out of sight when they last changed, it was 146 s.

![Ten minutes](runs/target/steady.svg)
![Ten minutes on busy hosts](runs/target/steady-busy.svg)

The hot row is 30,000 frames for each machine, on top of 45,000 a second. Journal [210](0210-a-pace-that-listens-for-the-queue.md)
and [211](0211-holding-changes-and-three-lanes.md) say how they are sent.

**Seen from outside the processes,** a node machine was busy on 3.1 to 3.6 of its 8 cores, of which its nodes had 1.7 to 2.1.
The hosts' own meters showed at most 70% for any VM, at one reading. **The generators were not the limit:** they made 1,998 of 2,000 direct and 1,019 of 1,020
client writes a second, used 12 cores, and added 2.4 ms to a frame at p99.

## With one slow machine

Another process takes all cores of one machine for 45% of the time, and after two or three minutes a quick machine dies. These are the same VMs, and only the last run was compared with SQL.

| | commit p99, ms | hot row: median, longest | recovery, s | the others' p99 then, ms |
|---|---|---|---|---|
| `86ef3ec` | 724 | 899, **1,763** | 23.6 | **2,139** |
| `8752f2f`: a slow machine gets fewer clients, and writes go by address; two runs | 325, 325 | 622, **1,058**; 679, **1,042** | 19.7, 25.5 | **1,838**, **1,328** |
| nearly `de72a9f`: a crowd goes to shorter lines | 512 | 773, **1,830** | 22.9 | 807 |
| `09d3abe` with [`20492c8`](#a-machine-dies); compared with SQL | 378 | 724, **1,298** | 19.1 | 583 |

So **with such a machine the hot row can still miss its second.** In the third row the slow VM was for a while twice as slow as before, and dropped 131 clients. Most of the gain in the second row is
probably the order of addresses: it raised that machine's pace by a third, while its clients fell by a tenth. The limit of open files keeps it from having many fewer ([341](0341-steering-arrivals.md)).

## Every commit a delete inside a watched top 50

60 s at `8c3074a` on the busy hosts, 2,989 deletes a second, no clients replaced. `pg_stat_statements` shows **no read** by Levada. Commit to client was
450 ms at p99, with no miss or violation, on 10.2 cores. The hot row missed its bound in 2 of 12 tries (1,207 ms at most).

![Deletes](runs/target/deletes.svg)

## A machine dies

It is cut off, and then loses power; time counts from just before the cut. Clients notice within 4.8 s. None resynced.

| quiet hosts | build | clients | until the last is current (30 s) | resent (10%) | the others' p99 (1 s) |
|---|---|---|---|---|---|
| survivors, three times in one run | `09d3abe` | 39,844; 40,356; 40,401 | 18.6, 16.3, 17.2 s | 6.8% | 664 ms |
| the same, with the fix below | `09d3abe` with `20492c8` | 39,874; 39,307; 40,045 | 10.3, 11.8, 10.7 s | 6.1% | 535 ms |
| survivors; not compared with SQL | `86ef3ec` | 39,351 | 11.8 s | 6.0% | 740 ms |
| a spare | `09d3abe` | 39,390 | 20.5 s | 8.6% | 256 ms |
| a spare; not compared with SQL | `86ef3ec` | 39,417 | 20.7 s | 9.0% | 273 ms |
| **busy hosts** | | | | | |
| survivors, three times in two runs | `610b047` | 39,448; 42,748; 39,537 | 18.0, **33.7**, 20.9 s | 7.1 to 8.0% | 693 to 939 ms |
| a spare; no clients replaced | `8c3074a` | 40,030 | 29.7 s | **11.0%** | 412 ms |
| a spare that was already most of the way full | `610b047` | 39,492 | **never: the run failed** | | 724 ms |

**A fault of `09d3abe`:** for up to 6 s, nodes sent some of the crowd on to the dead machine, whose last report had the shortest lines. That cost about 6 s.
It is fixed in `20492c8` ([341](0341-steering-arrivals.md)).

Recovery is bound by cores: a client costs 3 to 4 ms. A survivor needs 16,700 of the 17,700 sockets that a node may have here. While a machine is dead, one new client
in five loses half a second on it. Journal [212](0212-a-storm-is-short-of-cores.md) has six earlier runs, of 15 to 52 s, and [213](0213-what-the-final-runs-showed.md) the failed one.

**Coming back with an empty disk** (`09d3abe`), a machine's nodes were ready after 40, 78 and 79 s. It had 38,000 clients after 146 s, and its full 40,000 after 160. With its
disk, 38,000 took 75 s. Nearly all were new arrivals, which the others sent on. But 2,254 clients were handed over in that run, half of them as it ended, and the lab counts each as a miss. In the run with the fix, 179 were.

![Three deaths and returns](runs/target/deaths.svg)
![A spare](runs/target/spare.svg)

## Other failures, under the same load

The aim is that no healthy client waits over 1 s. With no fault, the worst second of the hot row has a p99 of 0.8 s. All at `610b047` on the busy hosts, with no violation.

| | worst p99 of a second | |
|---|---|---|
| the tailer is killed | 0.7 s | A second tailer is already sending. One hot row took 2.4 s, while clients were being handed over. |
| the log's leader is killed | 0.8 s | Live batches do not wait for the election. |
| a log machine is cut off for 8 s | 0.8 s | |
| … the one with the leader and the tailer | **1.3 s** | In the second after it came back. |
| all 15 nodes restart, 21 s apart | **1.1 s** | 278,000 hand-overs. The hot row took up to 2.3 s. Single samples reached 49 s, probably of rows new to a client. |
| at once after that, a machine with about 43,000 clients is cut off for a minute | | Its clients' p99 was back near 1 s after 35 s, but **some waited 61 s**. The restarts had left the nodes uneven, and full ones turned 21,000 tries away. |

![Faults of the log](runs/target/log.svg)
![Restarts and a cut](runs/target/restarts.svg)

## Faults between machines, at a smaller scale

Scale 0.025, 5,000 clients and 75 commits a second at `c50ac8e`; three nodes, three log servers, Postgres and the records, each on its own VM.
Four runs compared 8,000 states with SQL. None found a wrong row or write.

| | until all were current |
|---|---|
| a node cut off from everything for 20 or 25 s; three times | 5.7 s, 5.9 s; and 50 s with the hand-overs that followed, in which no commit took over 6.1 s |
| a node's packets to its clients lost for 15 s | 17 s, with hand-overs |
| two log machines and a node cut off from the rest of Levada and Postgres for 20 s | 21 s |
| Postgres cut off for 15 s | 16 s |
| 40 ms of delay, 2% loss, duplicates and reordering, for 30 s | p99 of 0.6 s at worst |
| a power cut that drops unsynced writes: one node | 5.2 s |
| … all three log machines, for 5 s | 13 s |
| … all nodes and log machines, for 8 s | 22 s |
| … Postgres's machine, for 5 s | writes waited up to 11 s, and commits 0.8 s |
| a node's machine destroyed and replaced | 5.2 s |
| clocks of nodes, log and records set from an hour ahead to an hour behind, and back | no effect |
| Postgres's clock an hour ahead for a whole run | no effect |

Two later runs, with the code of `a1112c3` and [shorter lines](0341-steering-arrivals.md), compared 5,000 states with SQL and found no violation.

| | |
|---|---|
| Postgres's clock stepped by 20 s, forward and back | No miss. One second's p99 was 0.65 s. An earlier run had failed promise 12, which was the lab's mistake. |
| seven migrations under load: columns added, filled, rewritten, retyped, renamed and dropped | No socket was lost, and no commit took over 2.3 s. While a rule's column was rewritten, the queries under that rule were refused as `migrating`: 104,346 in all. Nodes have changed how they migrate since (`c559135`). |

## Growth

The same rows and commits, and 40,000 clients for each machine, at `de72a9f` on the quiet hosts, with `--no-balance`. Each of the five machines also ran alone, so that their
speeds cancel out. Each run was compared with SQL, and had no miss or violation.

| machines | seconds | nodes' cores for 10,000 clients | against the same machines alone | KB for each client | commit p99, ms | without the hot row | hot row, longest |
|---|---|---|---|---|---|---|---|
| 1, five times | 60; one 35 | 0.42 to 0.56; 0.48 on average | | 128 to 129 | 220 to 332 | 101 to 193 | 293 to 745 |
| 2 | 60 | 0.49 | +5% | 129 | 251 | 128 | 423 |
| 5 | 60 | 0.46 | −4% | 129 | 251 | 120 | 462 |
| 5 | 35 | 0.45 | −6% | 124 | 256 | 137 | 461 |

So the bound of 15% **holds**. The machines differ among themselves by a third, which probably explains why we once saw 37% (`8c3074a`, on the busy hosts, one quick machine against all five).

![Growth](runs/target/growth.svg)

**A thousand readers** of the log, on eight machines, beside one machine's clients (the code of `6733d3d`, nearly). All got the same 3,011 commits a second, in 87 ms at p99 or less.
The three log machines were busy on 0.9 to 1.2 cores. With one of them cut off for 15 s, the p99 was 140 ms and the longest wait 661.
The clients' median rose from 55 to 92 ms, as batches grow with the readers. That run was not compared with SQL. The plot is of the clients' waits.

![A thousand readers](runs/target/readers.svg)

## A million clients, on paper

At the same rows and commits: 25 such machines and 75 nodes, busy on 50 to 75 cores and sending 500 MB a second. Each
machine's link and hot row stay as they are, but the slowest of 25 is slower than the slowest of 5. A death gets easier, as each survivor gains 4% instead of 25%.
The log has room. What breaks first is shared:

1. **Connections to Postgres.** 75 nodes may open 1,200 for writes. Lower `--write-connections` to 4; the writes are no more.
2. **The records.** 1,000 new clients a second fill the default `records_mib` in about seven minutes. Raise it, or resuming clients send their keys.
3. **Client writes, if they grow with the clients.** Postgres was busy on 3.9 of its 8 cores.
