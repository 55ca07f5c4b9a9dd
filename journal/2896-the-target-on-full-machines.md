# 2896. The target on full machines

**The question for separate machines.** Since [2895](2895-the-release-on-the-same-machines.md), a node on a full machine keeps fewer threads and delays changes longer, a slow node takes no arrivals, and a crowd loads a few clients at a time.
Each was judged on one machine. With those, which of the target's bounds hold over real links, through ten steady minutes, the deletes, a silent machine, the same during a bulk job, a rolling restart and a failover?
That takes the target's five machines of nodes, and about 90 more cores.

**None of the bounds on time holds, and the figures are no better than in [2681](2681-the-target-with-placement-and-spares.md).** These VMs had the older processor again, of family 25, and their hosts took much more from some of them than a first probe had shown.

## The runs

One run of each, at `e38c4682`, with TLS and 25 nodes. Waits are in ms, outside the failure. Postgres was full, with 400 backends waiting to write its WAL, so we gave it `commit_delay = 1500`. We did not measure what that gained.

| run | median; p99 | clients a core | 99%; all current, s | what spoiled it |
|---|--:|--:|--:|---|
| [ten steady minutes](runs/target-full-ten-minutes.json) | 311; 1,579 | 8,100 | | A host took 37% of one machine of load. That probably made most of the 5,115 drops. |
| [a silent machine](runs/target-full-silent-machine.json) | 571; 2,383 | 8,100 | 66; 76 | Hosts took a fifth of two machines of nodes. Postgres made 1,690 of 2,000 direct writes, so the run is not valid. |
| [the same with 130,000 clients](runs/target-130000.json) | 292; 650 | 6,000 | 16; 19 | |
| [… with two builds](runs/target-130000-two-builds.json) | 304; 609 | 6,000 | 13; 15 | |

We gave up a first try at the ten minutes after about four, to change the build. Its p99 was 500 to 1,800 ms, second by second.
Not run: the deletes, a death during a bulk job, a rolling restart and a failover.

**No state was compared with SQL.** Every client checked its digest, and the load compared each replaced or remaining row with Postgres's commits. Neither found a fault.
The check with SQL had 45,176 questions for the first run, and answered ten a second. We had also given `--states` to `observe`, where it belongs to `check`. So do that, and check a short run first.

## Where the time goes

| | took | the limit | half, 90%, last | what the nodes' machines did | why the last were last |
|---|--:|--:|---|---|---|
| **A commit,** median; p99 | 311; 1,579 ms | 25 | | 53% computing, 24% in the kernel and the tunnel, 0.1% on disk, 4% stolen, 20% idle | They come with or behind a hot row. |
| … until a bare reader of a slot has it | 31; 202 | 7 | | Postgres: 87% busy | |
| … until a node has it, mean; p99 | 158; 1,000 | 20 | | | The fence is a commit in that full Postgres. |
| … tick and repair; delay; patch and link | 58; 79; 39 | 5 | | | The delay was 35 in 2681. It is now longer on purpose. |
| **A hot row,** median of 120 | 1,448 | 360 | 875, 1,132, 1,438 | | In 105 tries a host took over a fifth of some machine. The other 15 took 982, and 2,116 at worst. |
| **A silent machine,** of 130,000 clients | 18.5 s | 6.5 s | 13.6, 16.9, 18.5 s | 60%, 23%, 4% stolen, 12% idle | The machine that lost most to its host was 3 s later. |

## What it showed

- **The delay made a seventh fewer patches, and saved almost no cores:** 24.0, against 24.6. One machine had promised 8 to 18%. The median rose by 126 ms, of which the delay is 44 and Postgres 60.
- **Most of a node's cost does not go with its clients.** 130,000 took 21 cores, and 200,000 took 24. We infer that the larger part is 25 nodes that each follow 3,000 commits a second, and repair the same shared views. One node on each machine would pay that five times, and 20,000 files a process forbid it here.
- **The dozen loads of [2901](2901-few-loads-at-once.md) are not what slows a recovery here.** In the last run, two survivors had that rule and two lacked it. Nine in ten of their clients were current after 11.1 and 10.0 s with it, and 8.9 and 9.5 s without. But those machines had differed as much in the run before, with one build, and all four were over 85% busy.
- **With no idle cores there is no recovery.** At 200,000 clients the survivors were seconds behind, and admitted about 1,100 clients a second, where 1,000 new ones arrive anyway. The old build's 20 s in 2681 was with less stolen. We ran no earlier build on these VMs, so a regression in such an overload is not ruled out.
