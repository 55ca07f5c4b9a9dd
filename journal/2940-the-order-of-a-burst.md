# 2940. The order of a burst, and updates that move no row

Hawserline's nightly job changes 14,000 wide rows, and Bulkhaven's 14,400. Their deliveries are about 1.2% and 4.6% of all, so they are the slowest 1%.
[2780](2780-chores-wait-for-a-burst.md) found all three cores busy throughout, and concluded that the order of the work could gain little. But the order decides who is late.

## Where the time goes

A private build logged each part, tick and patch, while `perf` sampled the node. The jobs came every 5 s. These are four or five jobs of each app at `2d07c16e`, which has this entry's changes, and as many at its parent. Both apps ran side by side on an idle virtual machine, with three cores for each node.
It is the last of three rounds. In the first two the host kept the cores waiting, most in the old build's runs, so they flatter the new one and are left out.

| ms after the commit | Hawserline | Bulkhaven | the least |
|---|--:|--:|---|
| Postgres has sent the last row | 160 to 224 | 79 to 116 | the same |
| the copy has it | 203 to 312 | 125 to 201 | 5 later |
| every view has its changes | 240 to 402 | 169 to 237 | 10 later |
| half of the clients have it | 466 to 636 | 293 to 390 | |
| 99% | 588 to 790 | 407 to 523 | 100 later |

| ms of processor time for one job | Hawserline, before | now | Bulkhaven, before | now | the least |
|---|--:|--:|--:|--:|--:|
| reading and applying | 228 | 214 | 101 | 105 | 55 |
| matching | 229 | 183 | 119 | 79 | 15 |
| repairs | 285 | 228 | 259 | 221 | 50 |
| under the engine's lock, and spinning for it | 270 | 275 | 156* | 179 | 30 |
| making patches | 212 | 216 | 71* | 136 | 55 |
| sending | 192 | 204 | 129* | 213 | 110 |
| queries, arrivals, writes and page faults meanwhile | 259 | 272 | 180 | 169 | |

\* Two of those three traces were cut off before the last patches. "The least" is 2780's estimate, with 4 µs for each task's turn. The repairs are about 10,000 and 8,000.

## A view that thousands share came last

Every client of Bulkhaven's largest realm has the sum of its grain. That repair is 10 ms of work, and on our shared machine ended 186 ms after it had begun. Its 2,400 clients are also those with the most commits waiting behind the job. There were three causes.

- **A client's new tasks went before its paused one,** so that a quick query passes a slow one. But a new task in a bulk backlog may be due seconds later, and the paused repair waited with it. Bulk work no longer passes a repair.
- **Each slice queued again behind all that was overdue,** which was the thousands of clients that had woken to wait for this very view. A view with over 32 subscribers and few changes for each now goes first, and keeps its place for 40 µs a subscriber. Their accounts still pay.
- **Repairs that ordinary commits wait for were put off by 250 ms,** and the others' were not yet due, so those passed them. Both now start from there.

The sum then took 33 ms. In a test of 1,000 clients, the 200 who share a sum have the job after 202 repairs, where they had waited for all 1,000.
On the idle machine, three quarters of Bulkhaven's largest patches were out by 215 to 383 ms, from 383 to 558. Hawserline's did not gain: 509 to 629, from 542 to 647.

Ticks also rest for 50 ms while commits wait for bulk work. Each tick has the busy views repaired again, which was 10,000 of the 16,000 repairs during Tollgarth's job. We counted that only in a test: at most 5 ticks in 200 ms.

## Less work

**An update that moves no row is no longer paired with views.** Such a row was split into its words and JSON members, and listed for every view with its route, which then asked whether it kept the row.
Now the route only marks the view, and the view looks for its own few rows in a table of the tick's updates (package `byrow`). Hawserline's pairs fell from 105,000 to 48,000. In a test of 200 views, under 1,000 of 800,000 are listed.

| option | why not |
|---|---|
| Make no keys, and pass over all views of the table | It is 10 ms under the lock for 50,000 views, however few the commit reaches. |
| Drop the tests that need no view's values, too | It is 1%, and a job on archived rows would then wake every list. |

**A commit's rows are not read again.** One that starts early is several ticks, so each repair merged them, and looked every row up in the copy. That was 32 ms in Hawserline and 46 in Bulkhaven. The later ticks now say by a hash which rows they change again, for 7 ms.

Smaller ones, not timed alone: a row's tests and members are worked out once if the update leaves their columns alone; a commit starts early from 1 MiB, where it was 2; and the heap is not gathered into huge pages during a burst, which was 100 ms of one in Murmurwell.

**The first of those gave wrong answers,** from `2d07c16e` until `e38c4682`, which no release had. A view's filter took the old row's verdict from the new row unless a tested column had changed.
But beside a search or a pattern it also asks the read rule, so a row that left by that rule's column stayed in its list. The random searches and the whole node under load both show it. We had run only some kinds of random case before that commit, and not those.

## What stands in the way

**The p99 of 250 ms is still missed** ([2942](2942-any-app-against-the-release.md)). On that machine Postgres alone takes up to 220 ms of it for Hawserline, and the node cannot start sooner without streaming open transactions ([1300](1300-reading-only-committed-transactions.md)).
The node then does four times the least work, and no part is over a fifth. Patches, sending and the lock are 690 ms by themselves, and grow with the clients and not with the job. Only more cores, or fewer clients a node, would bring both apps within the bound.

| weighed, and not built | why not |
|---|---|
| Keep the last memtable's memory, to spare page faults | They were 2 to 10%, by the host. A job that comes once a night would find that memory long given back. |
| Fill a text index after the burst | It is 4%. Searches meanwhile would test the job's rows, which costs about as much. |
| Skip the budget's estimate when a client only finds that it must wait | It is about 1%. |
