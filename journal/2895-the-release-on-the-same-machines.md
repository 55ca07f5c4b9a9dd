# 2895. The release on the same machines

**The question for separate machines.** The target's steady figures in [2681](2681-the-target-with-placement-and-spares.md) were half as good as the release's in [1292](1292-the-target-once-more.md), but on other VMs.
Did we lose that, or the hardware? And do placement and spare sockets win overall, although they need five nodes on each machine in place of three?
One machine cannot say: its sockets cross no link, and its Postgres has cores to spare. So we run both builds in turn on one cluster of the target's size.

## The runs

One run of each, in this order, with TLS and default settings: 60 steady seconds, and then one machine of five fell silent. The VMs had 8 cores of an AMD EPYC of family 26. Waits are in ms, outside the failure.
Every client checked its digest on every patch. **No state was compared with SQL:** the first run's check had not ended after 400 s, and we gave the machines back.

| | [`cfea3f0c`, 15 nodes](runs/same-machines-release.json) | [`03620489`, 15 nodes](runs/same-machines-15-nodes.json) | [`03620489`, 25 nodes](runs/same-machines-25-nodes.json) |
|---|--:|--:|--:|
| commit, median; p99 | 211; 2,048 | 162; 1,448 | 193; 1,961 |
| clients a core | 9,200 | 9,100 | 8,300 |
| KB a client, at the peak | 135 | 193 | 237 |
| the death: 99%; all current, s | 63; 72 | 50; 64 | 21; 37 |
| what its host took from the worst machine of nodes | 7% | 18% | 18% |
| … and from the worst machine of load | 22% | 9% | 15% |

The first run's waits are too high, since one machine of load was full, and added up to 193 ms at p99.

## What they show

- **The loss in clients a core was mostly the hardware's.** The release also gets only 9,200 here. We have gained nothing on it, though, and ten more nodes cost a tenth.
- **The loss in memory is ours.** It is the garbage that crowd mode allows.
- **Spares win the death by a factor of two or three,** but only with files for all of them, which takes five nodes on each machine.
- **One machine decides the p99.** Its host took up to half of its time in bursts. It fell seconds behind, and was last in 8 of 14 hot rows, when half of the nodes had finished in about 550 ms. Placement went on sending it new clients.
- **Postgres is not the tail.** A bare reader of a slot had each commit in 14 ms, and 108 at p99. A node had it in 80 ms on average. The fence is most of the difference, since a commit waits for the one under way and then for its own.
  Overlapping two fences would save about 15 ms of the median. We left that: it would change the code that every write's safety rests on, and not the p99.
