# The target, on the second engine

The bounds here are those of the time of these runs. [Figures](../docs/figures.md) has the current ones.

The target is Tallyboard at scale 1: 200,000 clients with 20 queries each, 50 million rows and 3,000 commits a second, on five 8-core VMs with three nodes each.

**Levada carries that load with no wrong answer, but on the VMs that we had it misses every bound on time, cores and memory.** It recovers far too slowly from a dead machine, and worse from a failover of Postgres.
So we did not run a million clients.

These are all the runs of `1d4d339` on separate machines, with TLS and every flag at its default. Waits are in ms, and a figure in bold misses its bound. [The lab](../lab/README.md#how-it-counts) says how each is counted, and the journal has [the earlier runs](0750-earlier-runs-of-the-target.md).

## Steady load

| | bound | [ten minutes](runs/full-steady.json) | [a minute of only deletes, each in a watched top 50](runs/full-deletes.json) |
|---|---|---|---|
| commit to client, p99 | 500 | **790** | **523** |
| … without the hot row | 200 | **622** | **430** |
| query opened to complete, p99 | 250 | **740** | **440** |
| write sent to settled, p99 | 250 | **583** | |
| first load, p99 | 500 | **1,192** | |
| the hot row, to the last of 150,000 clients: the longest try | 1,000 | **3,434** | **1,514** |
| … the median try | 1,000 | **1,024** | 650 |
| clients for each busy core | 15,000 | **9,500** | **10,500** |
| KB for each client | 100 | **225** | **172** |
| misses | 0 | 0 | 0 |
| reads of the app's tables | 0 | 0 | 0 |
| wrong answers | 0 | 0 | 0 |

![Ten minutes](runs/target/full-steady.svg)

The nodes' machines were busy for 71% of the time, with the tunnel's work, so any burst made a queue. A hot row's 30,000 frames for each machine took a second, and other changes waited behind them. The longest wait was 4 s.

On other VMs, the last engine (`18a7216`, without TLS) had a p99 of 362 ms, 14,100 clients a core and 136 KB a client, and recovered in 17.5 s. We began a run of it on these same machines, but lost one of them after 80 s.
[Until then](runs/full-old.txt) its nodes used 12 to 16 cores, against the present engine's 20. The seconds that its log shows had a p99 of 0.5 to 1.5 s, it dropped 739 connections, and Postgres made only three quarters of the commits.
So these hosts explain much of the longer waits, but the present engine with TLS also costs about half as much again.

## A machine dies

[In one run](runs/full-deaths.json), three machines fell silent in turn, two minutes apart. Each came back with its disk after 45 s, which helped the first and the third recovery.

| | bound | measured |
|---|---|---|
| until the last of about 42,000 clients is current | 8 s | **90, 43 and 56 s** |
| bytes to resume, as a share of their first load | 10% | **13.6%** |
| commit to the other clients meanwhile, p99 | 1,000 | **2,960** |

![Three deaths](runs/target/full-deaths.svg)

Clients noticed within a few seconds, but the survivors had almost no cores to spare, and took in only about 1,000 clients a second. Even between the deaths, these five VMs had a p99 of 1.2 s. In the first recovery about 2,500 more clients left a sound node that was slow to answer, and one update had not come when its client left.
We have tried [several remedies](0690-why-a-storm-fed-itself.md), and [a standby on a second node](0691-a-standby-on-a-second-node.md). If a recovery must be quick, leave your machines more room than this.

## Postgres fails over

**This test failed.** We stopped the primary and promoted its standby, which took 8 s. Postgres 15 loses the slot in a failover, so every node needed a new copy, and all clients were offline meanwhile. The lab gave up waiting, so the run has no valid report and its answers were not compared with SQL; [this is its log](runs/full-failover.txt).

| after the primary stopped | nodes with a new copy | clients served |
|---|---|---|
| 1 minute | 1 of 15 | the first |
| 3 minutes | 1 | 17,700 |
| 6 minutes | 6 | 40,000 |

A node without a copy spent over half of its processor time on TLS handshakes with clients that it then refused. Passing a copy from node to node took about 80 s. [With 20,000 clients at scale 0.2](runs/failover-small.json), at `696d7f1`, the same failover took **69 s** and resent **37%**, against a bound of 15%, with no wrong answer.

At six minutes we also switched off the old primary's machine, which was not part of the plan, and found a second fault. The nodes had both servers in `--upstream`, and **could make no new connection while the first was silent.** When that machine refused connections again, six minutes later, the recovery went on, and nearly all clients were back after 15 minutes in all. We mended that fault afterwards (`bd97bdf`), but have not repeated the run.

The handshakes and refusals [have been mended since](bugs/K1-a-failover-fed-on-itself.md), and tried again on one machine only.

[Postgres 17 can keep the slot](../docs/standbys.md#keep-the-slot-through-a-failover), so that no copy is needed. We have not measured that at this size.

## All nodes restart

**We have no whole run at this size, and its start missed.** We restarted a node every 15 s, but lost three VMs 35 s later. [By then](runs/full-rolling-restart.txt) about 1,700 connections had been dropped, where none should be.
Some were still on the first node when its 25 s of draining ran out. The other nodes had few cores to spare, and the drains overlapped, so wait for each node to be ready before you restart the next.

[With 20,000 clients on two machines](runs/failover-small.json), at `696d7f1`, six nodes restarted 10 s apart. No connection was dropped, and no commit waited over 0.33 s.

## Distant clients

One such machine served 40,000 clients at scale 0.2 [for a minute](runs/networks-mix-3.json). Half were 30 ms away, a quarter 100 ms with 0.1% loss, and a quarter 70 to 150 ms with 0.5% loss.
Twelve more ran the TypeScript client at 100 ms, three of them in Chromium. Those were checked but not timed.

| | bound | measured | two runs of [slightly earlier commits](0752-distant-clients.md) |
|---|---|---|---|
| commit to client, p99 | 500 | **583** | **501**; **558** |
| first load, median | 400 | 332 | 318; 311 |
| first load, p99 | 1,000 | **1,024** | 919; 919 |
| the hot row, to 99.9% of its clients | 1,000 | **1,069** | **1,002**; 843 |
| dropped connections | 0 | **4** | **1**; **1** |

A first load takes three round trips, which is the fewest for a WebSocket with TLS. Most of a commit's wait is the machine's, and not the distance's: with no delay at all, the p99 was 440 ms.

## Longview at full size

[Longview](../examples/longview) at scale 1 is 100,000 clients that hold 4,750 rows each, and 1,000 commits a second. It ran on five such machines, which sent 700 MB a second. We have set no bounds for this size.

| | commit to client, p99 | open, p99 | first load, p99 | a change of access, to its last client | misses | clients a core | KB a client |
|---|---|---|---|---|---|---|---|
| [90 s](runs/full-longview.json) | 899 | 1,480 | 4,096 | 15,923 | 0 | 3,900 | 168 |
| [120 s, just before, with too few machines for the load](runs/full-longview-short-of-load-cores.json) | 3,370 | 4,564 | 11,337 | 30,302 | 31,423 | 3,700 | 174 |

In the second row the lab's own processes added 740 ms to a wait, and nearly all the misses were clients that took their node for silent. We then doubled their machines. Neither run had a wrong answer.

## The machines

They are shared VMs with 4 GiB a core, 1 to 2 ms apart, whose packets go through a tunnel on their own cores. Beside the nodes' five there were Postgres 15, the checker's Postgres and the observer (8 cores each), the records (4),
three log servers with a tailer each (2), and seven for the clients (8). The faults ran on a second such set, whose Postgres had a synchronous standby, and Longview on a third.

**The hosts of these VMs matter as much as our code.** A fixed loop of arithmetic takes 2.1 s on a quiet host, and took 2.8 to 3.5 s on the nodes' machines. Between those two speeds, [the same load](0946-two-engines-on-eight-apps.md) needed up to 2.5 times the cores.
Each report's `origin.note` has its figures. So compare two runs only if they were on the same machines.

Every client is timed, and checks its digest on every patch. A random 100 to 300 states of each run were compared with SQL, beside as many snapshots of clients, and the final states of 0.1% of them. Clocks agreed within 4 ms, but for Longview's second row.
Each second 0.5% of the clients are replaced by new ones, except among the deletes. The nodes [gain nothing](0752-distant-clients.md) from the clients' few addresses.

## Repeating it

Follow [the lab on many machines](../lab/README.md#on-many-machines). Restart the nodes before each run.

```sh
# on each machine of nodes, for N in 0 1 2 (add --no-balance on the spare)
levada serve --upstream postgres://levada_engine@db/app --records postgres://postgres@records/postgres \
  --log nats://log1,nats://log2,nats://log3 --no-tailer \
  --listen-cert cert.pem --listen-key key.pem --advertise a:77${N}0 --data /data/n$N --listen :77${N}0 --admin :77${N}1

levada-lab observe … --bounds target --seconds 600                          # steady
levada-lab observe … --churn 0 --only-rates --rate delete=3000              # deletes
levada-lab observe … [--spare-addrs f:7700,f:7710,f:7720]                   # then `levada-lab mark death`, and cut a machine off
levada-lab observe … --clients 40000                                        # with one machine's --addrs
levada-lab readers --readers 125 --upstream URL --log URLS                  # on eight machines, during any run
```

Seeding takes 3 minutes, and all the nodes' copies about 5. A run takes 70 s to seat its clients. `scripts/plot.mjs` draws a report's plot.
