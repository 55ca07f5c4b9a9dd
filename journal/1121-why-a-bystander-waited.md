# 1121. Why a client waited beside a large change

**The problem.** A client that a large change does not touch should wait at most 100 ms. It waited 214 to 524 ms in three apps ([1045](1045-two-apps-that-the-engine-had-not-seen.md)).
We logged the queue every 25 ms, and each late patch with what had held it. We had guessed at Postgres's decoding and at users' debt. The first cost 20 to 45 ms, the second nothing, and hot rows held up nobody. There were two causes.

## A change of access was done breadth first

Each client's new views are compiled, hydrated and sent, and each of those tasks joined the end of one line. So nearly all patches left at the very end. A client with an ordinary commit waited until then too, since it cannot be sent a version without its new views.

- The first look at such a client now has a class of its own, whose due times lie far apart. What follows from it is due sooner, so one client is finished before the next is begun. A new rule goes the same way.
- A client with ordinary news takes its new views out of the line. Three holes of that kind are closed too: an ordinary commit for a view that a large tick held, a personal part that waited for its base, and a small burst behind a large one.

In Earshot, 55 patches with ordinary news were over 60 ms late during two changes of access, and now one is.
**K5 stays open:** this reorders a new rule's work and saves none, so its last client waits as long ([1042](1042-what-a-migration-reads.md)).

## Matching a large tick held nearly every client

| what took the time | what we did |
|---|---|
| The node matched on one core for 75 ms, since eight waiting tasks did not look like a backlog. | A large tick asks for all cores. |
| Each plan compared a change's two rows again: 27 of 33 samples in Earshot. | A change remembers which columns it alters. That also spares most keys and tests of the old row. |
| Every change was looked up under all the templates that a plan might use. | A template is added by the first view that has a key under it. |
| 20,000 changes that reach 300 broad views made six million hits. | Keys are sorted, and each run of one key is looked up once. A test now counts under 60,000. |
| Each pair of a change and a view was filtered, and then handed out under the lock. | Matching only lists the pairs. Each view gets its list as one hit, and filters it in its own step. Views for which a client waits come first. |

The tasks that match Earshot's 20,000 rows took 177 ms in all, and now 41; Wardlight's took 149, and now 86. Those are single runs on a shared machine, of all five changes together.
**Bulkhaven's took 135 and then 298,** in a run in which the tailer and the log also used 40% more time. We have shown no gain there.

With Earshot's counter in the base family, the worst case of 1045, the last client waited 4 s and now waits 1.5. Relations still have no range, so all of each show's changed episodes are listed for each follower.

**What failed.** Lists are kept by the view's number. The random cases found a view that had ended during a step, so that its routes remained while another had its number: it took the other's list, and a row was missing.
And handing the lists out behind all waiting tasks made an overloaded node understate its lag, just as in [1021](1021-matching-without-the-lock.md).

## An update that moves no row is swapped in

A hot row in 8,600 private views cost each a thaw, a repair and a freeze, about 13 µs. But if an update alters no column that the plan tests, sorts or joins by, only the row's version changes, and a frozen view names rows by their places.
So it replaces the row in its result, and stays frozen. We did not measure this by itself.

A swap can make a spare older version the very row that is sent. Freezing used to trust that a view which had not run had no such row, and then misnamed another; the random cases found that too. Freezing now always looks.

## Where that leaves four apps

**The bound is still missed on all of them.** Each pair ran side by side for 22 s, with six cores each for the whole lab, on a busy host, and without the checker. "After" includes other work of the same hours.

| before → after | commit p99, ms | a bystander, ms | clients a core | KB a client |
|---|--:|--:|--:|--:|
| Bulkhaven | 981 → 843 | 628 → 356 | 7,823 → 7,989 | 65 → 67 |
| Wardlight | 292 → 256 | 396 → 278 | 9,848 → 10,599 | 39 → 51 |
| Earshot | 332 → 339 | 549 → 330 | 6,714 → 7,708 | 52 → 56 |
| Quaydesk | 11,094 → 14,079 | 17,067 → 22,472 | 4,538 → 3,503 | 79 → 90 |

Quaydesk overloaded both builds, with misses, and the later build also by itself on twelve cores (p99 5.8 s). Only a fifth of that node's time went to the steps of views. `ReviewPayers` took 6.5% under the lock, where it is meant to take 1% of a core.
We do not know whether the later build is worse under overload, nor why a client takes more memory.

## Other shapes, by counting

We ran 25 ordinary shapes for 300 users over 50,000 rows in the simulation, without the advisor.

| shape | count | |
|---|---|---|
| overlapping a day; a top 20 under a range with one end | 26,607 and 1,789 hits for 100 edits of any rows | **mended:** 1,212 and 0. A range with one end can now route a view. An overlap then hears of the future in place of the past. Over the 2,400 views of [1030](1030-one-analysis-of-bounds.md), hits fell from 1.94 to 1.67 million. |
| a count for each of my folders | 2,000 reads for each user | open: nothing is shared below a root that names the user |
| a count under "its folder is public, or I am in it" | 50,000 reads and 107 KB for each user | open |
| an `or` of ranges on two columns | every change hits every view | open, but the filter spares the repairs |

Feeds, folders three deep, "shared with me" and the rows around a score had no cliff.
