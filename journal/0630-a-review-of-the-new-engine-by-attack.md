# 630. A review of the new engine, by attacking it

**The question.** The scheduler promises that a user who takes much delays only that user. It can keep that promise only for work that
waits in its queue, in slices, and for memory that is counted. So a reviewer who had not seen the earlier attacks read the engine for
whatever runs under its lock, cannot pause, or is counted nowhere, and then tried each finding.

**How it was measured.** One `levada serve` with default settings had four cores of a very busy machine, which it shared with the attacker.
It served Tallyboard at scale 0.01 with the app's own rules and queries, Longview at 0.02, or a made-up app of documents with serial ids,
`jsonb`, arrays and collated text. Another user sent a barrier write five times a second, which settles only once a commit has gone through
the whole node. The tables give that user's longest wait, which was 22 ms with no attack, and the node's peak memory. Each figure is from one run.

## What did harm

"Declared" means that the attack needed only the app's own queries. All but the last came from one account.

| attack | needs | before | after |
|---|---|---|---|
| 40,000 searches in one project, and then writes of 3,000 issues to it | declared | 16 s | 0.34 s |
| A title of 900 KB, under 200 patterns that nearly match it everywhere | declared | 3 s, again and again | 45 ms |
| About 30 hellos that never end | a token | 0 of 10 honest resumes of 20,000 rows were served | all 10 |
| 120 `have` messages of 16 MB, each with slow queries | declared | 2.6 GB | 0.3 GB |
| Hellos of 4,000 queries that are all refused | a token | 149 ms | 28 ms; most were then refused for their bytes, as they came faster |
| One hello of 1,000 queries whose shared and personal parts are on one table | `--any-query` | no commit arrived in the 30 s that we watched | 83 ms |
| A JSON list of 400,000 members, under 100 differently shaped tests of it | `--any-query` | 4.1 s and 2.6 GB | 14 ms and 0.1 GB |
| The same under one declared test | declared | 167 ms | 56 ms |
| 200 accounts with 20 long lists each, and `node_mib` of 256 | `--any-query` | 2.3 GB | 0.66 GB |

**Routing was charged, but stopped only after the tick.** A view whose subscribers had used up their routing was polled from the next tick
on, so one tick could still make 120 million hits. It is now polled at once. There were two ways around even that: a view with five subscribers
was never polled, although all five could be one user, and the keys of views that had gone stayed in their bucket until it was next full.
The limit on the weight of a user's queries came in meanwhile, and now refuses most of those 40,000 searches as well.

**A slice ended only between rows.** A pattern's work is the product of two lengths, which is a second for one row, and every worker could be
inside such a row. Tests already counted their steps, so the counter now calls back when it runs out, and the run pauses there.
A lower limit on patterns would have left lists, arrays and JSON, which multiply in the same way.

**The budgets were checked under the lock, from the start, after each refusal.** A row in both parts of a query must count once, or a refusal
could tell of a hidden row, and that takes a look at each row. Each query now keeps that count and updates it from the rows that differ. The check
is charged, and gives up the lock after a slice. We did not build two other options. A count in a task of its own is of a tick that has passed by then.
A count that lags would make the time of a refusal depend on how the query is split, which is the leak again.

**A row had a key for each member of its list.** Beyond 128 members or 16 KiB it now has one key, which every view of that template registers too.
A budget for each tick would be a firmer bound, but an honest bulk update would use it up, and then hit every such view with every change.

**Memory was counted too late, or not for long enough.** A view counted only once it was hydrated, and each user may have eight paused.
A replica's content counted until its group joined, but is kept until the first patch. And the 128 MiB for large messages went to whoever came first.

## What did not

| attempt | outcome |
|---|---|
| A stranger's 3,000 dials a second, each with a deflated hello of 2,600 queries in the upgrade request | 31 ms; honest clients joined within 0.5 s |
| 200 hand-overs by 50 accounts, with costly queries and no hello | 200 ms |
| Token refreshes on 8 sockets with 1,000 queries each | 69 ms |
| One large declared query 1,000 times in each hello | 30 ms; refused at the user's limit |
| 4,000 lists nested three deep, under `--any-query` | 48 ms, but 1.7 GB |
| An array of 220,000 members, or 900 KB of collated text, under 100 tests | 13 ms and 77 ms |
| Tiny updates of rows of 800 KB, 12 in each write | 0.35 s |
| A pattern of 8,000 bytes | refused; we had guessed that the limit for values applied |
| Reading a row that bans the user, from a common view that two others had opened | not sent |
| Eleven writes that use a temporary id as an owner, as another table's key or with separators in it, or that take a serial id | all rejected |

We found no way to read a hidden row or to write past a rule, but spent far less on those than on stalls. Mutators' results, the compressor
and a common view's refusals were reviewed only by reading. Quaydesk and Parleyhall were not run.

## What is left

[The security page](../docs/security.md#what-an-attacker-can-still-do) lists it. One new cost is that a group whose overlapping parts change by over
16,000 rows between any two of its turns gets no patch until that stops. We have not seen this happen.
