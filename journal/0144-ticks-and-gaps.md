# Ticks and gaps: delay against work

Replaced by [1011](1011-one-pacer.md).

Two waits trade delay for work. The least tick (`--least-tick`, 5 ms) lets commits share a step of the copy and the views.
The gap (`--patch-gap`, 25 ms) lets one client's changes share a frame. The setting is that of
[140](0140-records-behind-the-patches.md), but these runs had 12 cores to themselves, one run at a time, and the lab's own lag
was 1 to 3 ms at p99. The rest of the machine was busy. Where there are two figures, there were two runs.

| tick, ms | gap, ms | commit p50 | commit p99 | open p99 | ticks/s | patches/s | node cores |
|---|---|---|---|---|---|---|---|
| 5 | 1 | 6, 6 | 18, 21 | 7, 10 | 181 | 25,000 | 0.81, 0.82 |
| 5 | 10 | 7 | 20 | 12 | 181 | 23,800 | 0.77 |
| **5** | **25** | 11, 11 | 35, 35 | 27, 28 | 180 | 19,400 | 0.81, 0.86 |
| 5 | 100 | 42, 45 | 110, 107 | 98, 103 | 180 | 11,400 | 0.70, 0.60 |
| 1 | 25 | 11 | 34 | 27 | 182 | 19,500 | 0.80 |
| 25 | 25 | 24, 23 | 48, 45 | 28, 28 | 39 | 18,300 | 0.81, 0.73 |
| 100 | 25 | 66 | 119 | 31 | 10 | 10,700 | 0.61 |

Earlier rounds, whose load processes were short of cores, are left out: their p99s of 48 to 879 ms followed the lab's lag.

**The tick stays at 5 ms.** A shorter one changes nothing, because the tailer sends a batch only every 5 ms. At 25 ms there
are a fifth as many ticks and no clear saving, so a tick's fixed cost is small. At 100 ms the saving comes from fewer frames,
and a gap of 100 ms saves about as much with a lower median, since it delays only the clients that are busy.

**The gap sets the p99** on a node with room: it is the gap and about 10 ms. A gap of 100 ms saves a fifth of the cores, and
triples the p99. Below 25 ms we expected to pay in cores, and could not see it: 10 ms takes the p99 from 35 to 20 ms for 23% more
frames. At 12 µs each those are 0.05 cores, which is within the noise here.

**The default stays at 25 ms**, though these runs favour 10. On the full slice the hot row's burst sets the p99, not the
gap: 63 to 76 ms with 25 ms and 71 with 60 ([100](0100-the-first-slice.md)). Between machines, frames are what runs out
first, and the gap has to grow with the load ([120](0120-the-link-overflows.md)). 10 ms was run once, and on neither of those.
A node with room to spare does well with `--patch-gap 10ms`.

## One tailer or two

Still not built, and so not measured. [020](0020-delivery-beside-the-stream.md) has the reasons against a second one: a second
slot, twice the decoding, and an epoch that is tied to one slot. They are an argument, not a result. What one tailer
costs is measured: a stall of 0.6 s when it is killed, and of 2 to 4 s when it freezes ([022](0022-standing-by.md)).
