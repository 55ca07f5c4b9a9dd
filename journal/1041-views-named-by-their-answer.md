# 1041. A common view is named by the answer of its rule

**The problem.** A common view ([581](0581-shared-parts-and-common-views.md)) left out only tests of the form `column = my id`. A list that a gate had gathered, such as my teams, stayed in the view's name.
Few users have the same list, so each had a private view, even when the lists differed only in teams that had no row near the top. In Grantham, every clerk's `to_settle` was repaired for every referral in the house.
In Bulkhaven, the relations of `news` named both the user and a list, and so were each user's personal part.

**The options.**

1. *Candidates, with a mask and an end for each user.* One view keeps every row that anybody might see, in order. Each user has a bit for each of them.
2. *Name a view by the part of the user's lists that matters to its rows.* This generalises the common view, and is what we built.

In the second, each value of a personal test is a *token*: "team 7", "assignee 42". A common view is granted some tokens, at first none, and notes each other token that would have changed a verdict.
A user with no noted token shares it. A user whose list has one goes on to the view that is granted that, with the same plan and another first argument. A user whose own id is noted gets private views, as before.
The same now holds for `!=`, `not in`, arrays, lists from claims, and the rules of aggregated relations. `commonWithoutLists`, which covered one of these cases, is gone.

**Why not the mask.** We did not build it, so this is an estimate. With a mask, a row that enters the candidates still moves the end of each user who can see it, and the relations under the row that drops out. So each such user has work for each change.
Where few users are exceptions, the second option has none. Where all are, as in Grantham's `stockbook`, a mask would save the hydration's reads, but few repairs: nearly every one that is left ends in a patch, which costs more than it does.
**So `stockbook` is still private for each clerk, and a first load still reads its thousand candidates.** Its rows are kept once only because rows are interned.

**Counts,** for 100 users who all have different lists (`TestUsersWithTheSameAnswerShareOneView`):

| the list's rule or condition | views before | after | repairs for one new row, before | after, at most |
|---|--:|--:|--:|--:|
| public, or mine | 1 | 1 | 1 | 1 |
| public, or in my teams | 100 | 3 | 50 | 3 |
| … and not signed off by me | 100 | 3 | 50 | 3 |
| not by one whom I block; not mine | 100 | 1 | 100 | 1 |
| with its replies in my teams, or their count | 101 | 3 | 101 | 3 |
| of one team, with its replies in my teams | 101 | 2 | 101 | 2 |

**Workloads,** each one run of 30 s with its first loads, before and after, side by side on a busy, shared machine. So only the counts mean much.

| | clients | repairs | rows read by repairs | rows held | node cores |
|---|--:|--:|--:|--:|--:|
| Grantham, 0.15 | 1,200 | 206,349 → **29,733** | 1,516,121 → **247,726** | 729,069 → 718,809 | 0.31 → 0.27 |
| Bulkhaven, 0.3 | 1,800 | 63,500 → **17,115** | 1,287,138 → **91,214** | 119,797 → **72,735** | 0.36 → 0.28 |
| Quaydesk, 0.05 | 1,500 | 41,316 → 41,543 | 455,660 → 417,492 | 164,265 → 164,869 | 0.37 → 0.37 |
| Longview, 0.03 | 2,000 | 4,565 → 4,799 | 91,215 → 92,880 | 312,972 → 314,083 | 0.22 → 0.23 |
| Parleyhall, 0.05 | 1,500 | 21,305 → 21,822 | 92,884 → 98,255 | 214,152 → 213,291 | 0.20 → 0.20 |

**What it costs, and what bounds that.** A user may wait for up to three views in turn. To spare the usual case its second, the first is granted the user's tokens that equal a value which the query asks for: the replies in channel 7 need "channel 7".
Any grant is right, so this needs no proof. Each plan keeps a balance of users who joined against views that served one, for the first round and for the later ones, and stops trying while that is negative.
Silverfold showed that this was too patient. Its `shared_albums` has `owner != me`, so it now gets a common view, which reads the table until it gives up: 35% more reads for all of a short run's hydrations.
Most of that was the 64 tries that a plan starts with. But one try in 33 after those would have nearly doubled that query's cost for good, so the gap now doubles, up to 512.

**The private views that remain** kept a window for each row's "my mark", nearly all empty: 16 KB of each Grantham client, and a lookup for each row. A personal part already left those out. Now any relation does that is pinned to the user
and joins by its parent's key. By itself, that cut the rows that Grantham's hydrations read from 8.45 to 6.41 million, and a client from 213 to 203 KB (one run each, with 1,200 clients, so the node's fixed memory is much of that).
The random cases missed three of five bugs that we planted in this, so it has tests of its own, in `hub/pinned_test.go`.

**What stays out.**

- A root that only a list narrows, such as "all issues of my projects". Without the list, the view would read the whole table.
- Lists in a query with a costly test. A view that lacks a denial would run that test on hidden rows, and its time would tell of them.
- The user's id in an aggregate. An aggregate has no entries, so it never forgets a token.

**Tested** by a new family of random cases, `TestRandomTokens`. We planted six bugs: a denial notes nothing; an aggregate notes nothing; a watcher ignores its lists; a second round is not judged; tokens lose their number; an array loses an element.
Each was caught within 1,500 seeds, the aggregate's only once.
