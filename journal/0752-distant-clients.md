# 752. Distant clients, and no gain from few addresses

**The problem.** The rebuilt engine had never served a client over anything but loopback or a data centre's network. And the lab's clients come from a few addresses, which flatters a node that sorts its writes by address.

## Sorting by address, only behind proxies

A node wrote to one address at a time, so that packets to one machine share their interrupts ([340](0340-a-slow-machine-made-on-purpose.md)). That took a tenth off the target's p99 when all clients came from 14 addresses.
Browsers that connect directly each have their own address, and for them the sorting is only a cost. We could have measured a special build without it, but then no published figure would be of the shipped one.
So a node now sorts only if `limits.proxies` says that it is behind proxies (`b8dea10`), and a run with default settings has no such gain. A proxy that passes TCP through, and so is not counted there, no longer has the gain either.

## The first runs with delay and loss

One 8-core VM with three nodes served 40,000 Tallyboard clients at scale 0.2, with TLS. Half of them were 30 ms away, a quarter 100 ms with 0.1% loss, and a quarter 70 to 150 ms with 0.5% loss. Waits are in ms.

| | VM | commit to client, p99 | first load, p50; p99 | hot row, to 99.9% of its clients | dropped connections |
|---|---|---|---|---|---|
| bound | | 500 | 400; 1,000 | 1,000 | 0 |
| [no delay](runs/networks-near.json), `b8dea10` | first | 440 | 33; 412 | under 700 | 0 |
| [that mix](runs/networks-mix-1.json), `b8dea10`; clocks within only 60 ms | first | **501** | 318; 919 | **1,002** | **1** |
| [that mix](runs/networks-mix-2.json), `7fa9352` | second | **558** | 311; 919 | 843 | **1** |
| [the same, with changes held for half as long](runs/networks-mix-short-hold.json); not compared with SQL | second | **1,024** | 339; **1,798** | **1,357** | **4** |

**No round trip can be saved.** In the second row, the quickest fifth of the first loads took under 120 ms, which is three round trips of 30 ms and the 30 ms that a first load takes with no delay. Four would be 150.
TCP, TLS and the upgrade are the three ([555](0555-the-hello-in-the-upgrade.md)). A resume takes the same path, but the lab does not time it apart.

**Most of the commit's wait is there with no delay at all.** The machine needs about 0.4 s to send a hot row to 30,000 clients, and holds other changes for up to 160 ms meanwhile. We tried halving that hold, with no hold for busy clients either.
The node then used a sixth more of the cores and did worse, although a single run on a shared host cannot say by how much. We kept the hold.

**We left the heartbeats alone.** In each run one client of 40,000 left a sound node, probably because a heartbeat was lost twice. It resumed on another node. More patience would add to every recovery from a dead machine, which already misses its bound.

**Not realistic:** packets could be 60,000 bytes long, so TCP's slow start cost a first load nothing. On a real network, one of over 14 kB takes at least one more round trip.
