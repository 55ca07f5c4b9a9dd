# 695. Holding the changes of busy clients

Replaced by [1011](1011-one-pacer.md).

**The problem.** A node should serve 15,000 Tallyboard clients on a core. Making a patch and writing it takes about 20 µs, and a node with 13,333 clients sends 20,000 to 27,000 a second.
Most of those go to the members of a few large projects, who get one after another. The existing hold ([211](0211-holding-changes-and-three-lanes.md)) would merge them, but it delays every client, and starts only when the link or the senders run short.

| option | verdict |
|---|---|
| A longer gap between one client's patches | It also delays the answers to opens and writes, and merges less for the same wait ([281](0281-one-way-to-save-frames.md)). Not built again. |
| Hold for 50 ms the changes of a client that had a patch in the last 150 ms, on a node that sends over 7,000 patches a second (`077a79a`) | It pays on Tallyboard, and on neither Quaydesk nor Longview. Replaced. |
| The same hold, but only while the node counts thousands of changes a second that it would merge (`7e074ca`) | **Chosen.** |
| Also tick every 20 ms, and read sockets and ring alarms together every 10 ms | It saved a fifth of the wake-ups, and under 1% of the time. Not kept. |

## The first version

Runs of 60 s with TLS, each node on three cores of an idle 8-core VM. "Before" is `696d7f1`, and "after" also has the prefetching of [696](0696-the-node-outside-the-engine.md).
Tallyboard is at scale 0.3, with 13,333 clients and 1,500 commits a second. A calm second is the median one.

| | patches a second | cores | commit to client: median, ms | p99 | p99 in a calm second |
|---|---|---|---|---|---|
| Tallyboard, before: [1](runs/busy-hold-tallyboard-before-1.json), [2](runs/busy-hold-tallyboard-before-2.json), [3](runs/busy-hold-tallyboard-before-3.json) | 26,200; 27,800; 26,700 | 1.62; 1.55; 1.69 | 28; 17; 24 | 981; 558; 861 | 89; 74; 80 |
| after: [1](runs/busy-hold-tallyboard-after-1.json), [2](runs/busy-hold-tallyboard-after-2.json), [3](runs/busy-hold-tallyboard-after-3.json) | 18,200; 17,900; 18,300 | 1.44; 1.53; 1.49 | 57; 61; 55 | 596; 861; 843 | 124; 120; 97 |
| Quaydesk, before: [1](runs/busy-hold-quaydesk-before-1.json), [2](runs/busy-hold-quaydesk-before-2.json) | 16,500; 17,000 | 1.83; 1.84 | 68; 60 | 1,649; 596 | 197; 247 |
| after: [1](runs/busy-hold-quaydesk-after-1.json), [2](runs/busy-hold-quaydesk-after-2.json) | 16,200; 16,600 | 1.83; 1.07 | 91; 16 | 880; 861 | 230; 71 |
| Longview, before: [1](runs/busy-hold-longview-before-1.json), [2](runs/busy-hold-longview-before-2.json) | 23,500; 23,800 | 1.91; 1.88 | 57; 49 | 596; 386 | 120; 101 |
| after: [1](runs/busy-hold-longview-after-1.json), [2](runs/busy-hold-longview-after-2.json) | 21,100; 22,200 | 1.85; 1.85 | 56; 50 | 501; 347 | 121; 110 |

The VMs' hosts move the times and the cores by more than the change does, as Quaydesk's two later runs show. The counts of patches are steady.
To see through that noise, one node switched its settings every second. Without the hold it used 1.68 cores, with it 1.50, with the prefetching too 1.47, and with the slower ticks as well 1.46.
Those are medians of 20 seconds each. The lab's load process fell behind in the course of that run, so its waits say nothing, and we kept no report.

**So on Tallyboard the hold saves a third of the patches and about a tenth of the cores. It costs 35 ms at the median, and as much at the p99 of a calm second.** The p99 of a whole run did not move, since stalls set it.
On Quaydesk and Longview as many patches are spread over all clients, and a hold seldom finds a second change to take along. There it was only a delay.

## Counting what a hold would merge

The number of patches was the wrong signal. The hub now counts *repeats*: news that comes 10 to 50 ms after the same group's last (`hub/busyhold.go`). A hold would merge each of those, and the count is the same whether or not changes are being held.
The hold grows from nothing at 4,000 repeats a second to 50 ms at 6,000. `levada_busy_hold_seconds` shows it. Quiet clients, and the answers to opens and writes, are never held by it.

One run each of `7e074ca`, with TLS; the repeats and the hold are those at the end. Tallyboard here has its own 900 commits a second, at which a node without the hold sent 19,500 patches a second.

| | repeats a second | hold, ms | patches a second | commit to client: median and p99, ms | cores |
|---|--:|--:|--:|---|--:|
| [Tallyboard](runs/busy-hold-tallyboard-counted.json) | 5,300 | 33 | 14,300 | 33; 68 | 0.56 |
| [Quaydesk](runs/busy-hold-quaydesk-counted.json) | 1,500 | 0 | 18,500 | 10; 67 | 0.71 |
| [Longview](runs/busy-hold-longview-counted.json) | 4,700 | 16 | 21,500 | 46; 386 | 1.71 |

The same VM's speed changed by up to twice within minutes, so these times and cores cannot be compared with those above. The runs show only when the hold comes on.

**What remains.** While the hold is on, it takes half of the 100 ms that a busy client may wait beside a large change. Between machines, the full target is already held for 80 ms by its link, so this saves little there.
