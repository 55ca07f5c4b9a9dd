# 2780. Where a large commit's time goes, and why chores now wait for it

A private build logged each part that the tailer sent, each tick, and the queue every 20 ms. It also profiled the node from a large commit's first tick on.
Each app had 6,000 to 6,667 clients and three cores for the node, on a virtual machine whose other cores were overloaded. So read the shares, and not the milliseconds.

## The time, at `ed169616`

Milliseconds after the commit, in one job of each app.

| | Hawserline: 14,000 rows of 1 KB | Bulkhaven: 14,400 of 1.3 KB | Earshot: 20,000 of 1 KB | Tollgarth: 4,000 short ones |
|---|--:|--:|--:|--:|
| decoded, fenced and in the log | 130 | 105 | 140 | 45 |
| applied | 350 | 290 | 280 | 55 |
| matched | 540 | 400 | 320 | 95 |
| repaired and sent | 1,020 | 600 | 380 | 440 |

All three cores were busy from the first tick to the end. So the order of the work can gain little, and only less work helps. Shares of the processor's time:

| | Hawserline | Bulkhaven | Tollgarth |
|---|--:|--:|--:|
| collections, with their barriers and assists | 24% | 17% | |
| flushes and merges | 6% | not parted from apply | |
| apply | 15% | 15% | |
| match | 12% | 9% | |
| repair | 20% | 20% | 59% |
| under the engine's lock | 10% | 11% | 15% |
| patch; send | 3%; 6% | 4%; 10% | 3%; 11% |

**The floor** for Hawserline is an estimate: 4 µs to apply a row with 13 indexes, 1 µs to match it, 5 µs for each of 10,000 repairs, and 25 µs for each of 6,667 patches. That is 290 ms of one core.
Beside the node's steady load of one core it takes 145 ms, of which the first quarter overlaps with Postgres. So the last client could have the job after about 240 ms.

## Chores

A large commit brought on its own chores. It made 200 MB of garbage, and so one or two collections. It started early, and so began a flush ([2520](2520-applying-a-large-commit.md)), whose new runs began merges.

- **A flush or a merge pauses during a burst,** for at most a second. It does not if a tick or a caller waits for the flush, the next flush is due, runs pile up, or the disk is short.
  The flush before an early start is needed only for an undo, which waits for it and so ends the pause.
- **A large commit's garbage is lent 40 KB for each client,** for a second, if memory is spare. The loan goes by clients because a collection's work does. A node without clients gets none, so a commit of a million rows takes no more memory than it did.

After that, the profiles of four jobs had no collection, flush or merge in them. The node's peak went from 108 to 115 KB a client there, with jobs three times as often, and did not rise on an idle one. A collection that is under way when the commit comes still runs beside it.

## Work that was done for each view

- **Each user's sums compared all the subtotals** that a commit had changed, and hashed each. That was over a quarter of Tollgarth's burst. The shared view now finds the changes once, sorted by their fingerprints, and each user's filter is walked beside them.
  In a test with 400 users and 2,000 subtotals, the repairs count 19,000 reads, where passing over them all would add 100,000.
- **A change that moves no row was tested like any other,** which walks a wide row that is in no cache. Such a change concerns only a view that keeps the row, so its key now decides. In Hawserline, judging the lists fell from 5.9% to 4.2% of the time.
- Smaller ones, of 1 to 3% each: rows are fetched ahead, a JSON cell is read without a copy, the first 8 MiB of a commit's parts stay off the disk, and a large tick's hits are gathered in a table of pointers.

## Two cliffs

- **Beyond 32 MiB of old and new rows,** a commit's views were hydrated again ([2542](2542-views-are-only-at-commits.md)). 20,000 rows of 1 KB are past that. The bound now grows by 512 bytes for each view.
- **Only four ticks could wait for the helpers.** A commit that starts early has six to eight, so its last ones were matched on one core while all waited. The bound is now on their changes.

## The order

Bulk work might take half of the cores by its price, which was a third of its time. Rounds then lasted 322 ms. It is now charged its time, and the longest round of such a job was 84 ms.
For its first 250 ms it gets only idle cores, since the commits that waited behind it all come with it.

**Our first version of that was slower.** It gave bulk work an eighth of the cores, and put each task off again and again. For exactly those 250 ms the node used 2.2 cores of three, with 10,000 tasks waiting. We took that for a convoy at the lock, and did not trace it. A task is now put off once, to the end of that time.

A delay now counts from the first tick of a repair, and a tick that waited in the log is not delayed once later ticks have come. Each could add 100 ms to the very clients that had waited longest.

## What it gained

Three alternating runs of 42 s on an idle machine of 32 cores, with the three apps side by side and TLS. The second build also has that hour's other changes. No answer that was compared with SQL was wrong, and nothing was missed.

| ms | | `ed169616` | `091a4d7e` |
|---|---|--:|--:|
| Hawserline | commit, p99 | 756; 919; 773 | 636; 583; 546 |
| | the job's last client | 986; 1,115; 965 | 846; 771; 670 |
| | a bystander | 907; 1,087; 829 | 707; 706; 609 |
| Bulkhaven | commit, p99 | 939; 609; 773 | 571; 480; 609 |
| | the job's last client | 1,024; 651; 795 | 601; 578; 707 |
| | a bystander | 490; 237; 382 | 245; 211; 226 |
| Tollgarth | commit, p99 | 202; 170; 143 | 134; 134; 140 |
| | a large change's last client | 814; 665; 587 | 435; 425; 524 |
| | a bystander | 574; 393; 339 | 346; 300; 454 |

These runs do not part the changes from each other. Only the profiles and counts above do.

## What stands in the way

**The p99 of 250 ms is still missed** by Hawserline and Bulkhaven, whose jobs' own deliveries are 4 to 5% of all. Three quarters of those would have to come within 250 ms, which is about the floor. Hawserline's node needs three to four times the floor's work, and its profile is flat:
repairs 23%, the lock 17%, apply 14%, matching 12%, patches 10% and sending 9%, with no function above 4% but the kernel's send.

**Most of the lab's bystanders are touched.** A client counts as one if its patch has no row of the job. But the job may have changed one of its totals, or a row that one of its lists must judge, and its patch has to wait for that repair. So that figure follows the end of the repairs.

We weighed these, and built none:

| option | why not |
|---|---|
| Skip a change that moves no row, if no view on the node keeps that row | A view that is behind may yet come to keep the old version. And Hawserline's rows are nearly all kept. |
| Fill the blocks of a text index after the burst | Searches that refill meanwhile would test all 14,000 rows. It is 4%. |
| Tell a repair which changes of a commit's earlier ticks are final | It needs a join of each later tick with them. It is 3%. |

## Harder jobs

One run on Hawserline's data, on the busy machine, before the two cliffs were mended. These are the times until each job's last client.

| job | ms |
|---|--:|
| 20,000 short rows inserted for the largest tenant; deleted again | 173; 163 |
| 20,000 wide rows of 39 tenants, which move in their lists | 587 |
| 5,300 members of the largest tenant suspended; let back in | 309; 581 |
| 40,000 wide rows of the largest tenant | 1,797 |

## Two apps that no change was tuned on

One run of each build, side by side with nine cores each, while other tests loaded the machine to three times its cores. That is too little to judge by. No answer was wrong, and nothing was missed.

| `ed169616`; `eeccf47b` | commit, p99, ms | a large change, ms | a bystander, ms | clients a core |
|---|--:|--:|--:|--:|
| Chalkmere | 412; 339 | 461; 344 | 291; 238 | 13,469; 14,717 |
| Sunreach | 960; 1,069 | 1,014; 1,602 | 862; 1,539 | 12,323; 13,021 |

On an idle machine Sunreach's p99 had been under 160 ms ([2570](2570-the-crowd-and-bulk-jobs-on-an-idle-machine.md)). Here all waits over 400 ms fell in the same eight seconds of both runs, in which Postgres took up to 5 s for direct writes and the nodes were mostly idle.
