# Every case against the baseline

**Problem.** Only the slice and the small install had been run in turns with the baseline. The crash, the deletes and Quaydesk rested on single
runs, and [250](0250-measuring-alone.md) had drawn a conclusion about the gap from one run of each setting.

**What we did.** Three alternating runs of each side on an idle 32-core VM, under the later commit's lab. [The performance page](0945-runs-of-the-first-engine.md) has them all.

| | at | baseline | now |
|---|---|---|---|
| the slice: p99 without the hot row, ms | 70e80e4 | 134, 85, 83 | 35, 37, 40 |
| … p99 of all commits | | 170, 117, 112 | 101, 95, 108 |
| … cores | | 1.58, 1.47, 1.45 | 0.96, 0.86, 0.95 |
| deletes: cores | e0a054c | 1.44, 1.49, 1.46 | 0.87, 0.89, 0.87 |
| the crash: until the last is current, s | e0a054c | 7.9, 8.4, 7.9 | 4.3, 4.2, 4.8 |
| Quaydesk: p99 of all commits | 9fc4219 | 118, 106, 126 s | 108, 112, 99 ms |

**What it showed.**

- *The number that matters most has moved least.* The hot row takes as long as it did, and it sets the slice's p99.
- *250 was wrong about the gap.* In each of three pairs, 10 ms took 0.07 to 0.13 more cores ([281](0281-one-way-to-save-frames.md)). We kept it for the shorter
  waits, and the slice now meets the aim of 15,000 clients a core in one run of three, not two.
- *Single runs cannot show a tenth of a core.* One commit with one setting took 1.27, 1.30 and 0.98 cores within a quarter of an hour. The other setting fell with it.
- *A faster recovery is not free.* Meanwhile the other clients' median is 39 to 63 ms, against the baseline's 20. Their p99 is 304 to 412, against 404 to 1,002.
- *Quaydesk gained where it was worst.* With 13,333 clients, first loads take 166 and 273 ms, where bf14727 took 1,069 and 1,798 on another VM. With 6,667 its cores hardly
  moved, from 1.16 to about 1.11, and its p99 rose from 91 to about 108. Half of the slice's clients for each core is reached at best with 13,333.
- *The curves are flat.* The 11 µs at 2,002 views did not come back, nor did the rise with the database's size.

**What failed.** Postgres's flush was slow in the first run on each of four VMs. I guessed at disk blocks that had never been written, and
on the last three wrote a file of up to 48 GB first. It made no difference. The baseline always went first, so its first run is unfair to it, and the page marks those.
A run to throw away would have been the cure. There was no time for 1,667 and 17,000 clients at the last commit, so the plot has two new sizes beside the old four.
