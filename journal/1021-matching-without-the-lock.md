# 1021. Matching ticks without the lock, and large ticks on all cores

**The problem.** A tick was routed under the engine's lock: making its keys, which reads parents and children from the copy, looking them up, filtering the hits, and freezing idle views.
So was adding a view's routes, with the search of later ticks for what those would have hit. That was 20% of the lock on Grantham. And a commit of 14,400 rows stopped every client while it was routed.

## Three steps

`Stage` makes the tick the latest. `Match`, on the follower's goroutine and without the lock, finds the views and tests the row for each. `Publish` hands out the hits, about 4,096 at a time, and only then may clients be shown the tick.
A view adds its routes in its own step, to an index with 256 locks.

[980](0980-the-flat-engines-interface.md) has a staged tick hidden from everybody. But a migration's tick changes the schema that queries are compiled under, and their views need its snapshot. So a staged tick is the latest for hydrations at once,
and to the rest of the engine it looks as if every view were one tick behind, which the hub already had to bear.

**The race** is a view that adds routes while a tick is being matched. The view adds them first, and then looks through every later tick that has been staged, whose keys it makes itself if nobody has yet. A tick that it does not see is staged later, and finds the routes.
In five of seven random cases, anything may happen between the three steps. A planted bug that looks only at published ticks is caught on each of three seeds.

| Tallyboard at scale 0.1, 3,000 clients, 600 commits a second; share of the node's processor time, on a busy shared machine | before | after |
|---|--:|--:|
| a tick, in all | 7.6% | 8.7% |
| … under the lock | 6.7% | about 1.4% |

So this buys a shorter lock, and no cores. Those are 50 to 60 samples each, and their difference is noise.

**What we gave up.** The part of the filter that reads a view's lists ran under the lock, and spared the view a task. It now runs first in that task. Counts of hits that were in vain, which bill users and make a view look for narrower routes,
are sampled at random gaps, so that matching writes to no view.

**Tests without values** (`is null`, and whether a hidden row changed in a column that is read) are decided once for each change and key, before any view is read. We first meant to put them in the template's name,
but a table may have only 96 templates, and each costs a lookup for every change. So plans that differ only in such tests share a template, and the change is dropped if it fails them all.

## Large ticks

A table with over 1,024 changes in one tick is set apart. The tick is published without them, and up to eight tasks match them in ranges of 256. Views that read the table count as known only up to the tick before; no pass over the views is needed for that.
All other views go on, through later ticks too. The held views are then released 512 at a time. A truncation's pass over all views goes the same way, in pieces.

If hydrating all the views of the table is estimated to cost less than making and looking up the keys, the table counts as truncated. With 20,000 changes, three views are hydrated and nothing is matched, while 2,000 views are matched and none is hydrated.
The estimate leaves out how many views each change will reach. A single view also chooses for itself ([1020](1020-a-view-that-is-behind-takes-its-ticks-as-one.md)).

*Not built:* matching before the commit. Routes change meanwhile, so only the keys could be made early, and those are under half of the work.

**A wrong guess.** We first queued each range behind the tasks that were waiting. On an overloaded node the ranges then crawled, while the node said that it was hardly behind, since none of them was overdue. A test of overload caught that.
Each range is now due when one core would have reached it, or at once if that is later.

**What the random cases found.** A view whose table a migration had dropped kept its templates until its running step ended. The next tick then looked up a parent in a table that its snapshot did not have, and took the copy for damaged. Templates now go with the plan's last view.

## Many views under one key

Boxes on a map, or the pages of a ladder, share one key and differ by their ranges. Each change passed over all of them. A bucket in which changes have passed over 64 times its length is now sorted by the ranges' starts, with one covering range for each 16.
Among 5,000 ranges, a change takes 3.9 µs in the place of 49, on a busy shared machine. We chose that over an interval tree because a list's range moves with nearly every repair. Here a range that shrinks costs nothing, and one that grows only widens its run.

## Eight cores against two

The method is that of [689](0689-eight-cores-against-two.md): Silverfold at scale 0.5, with clients replaced faster than the node can load them. Each is one run of 15 s, with the node on quiet cores, and the load partly on busy ones. No answer was wrong.

| the node's cores | how many were busy | view work a second, millions | hydrations a second | against 2 cores | in 689 |
|--:|--:|--:|--:|--:|--:|
| 2 | 1.82 | 1.18 | 8,585 | | |
| 8 | 6.23 | 4.63 | 34,675 | **3.9** | 2.9 |

That meets the aim of 3.4, but the gain is not this change's alone: the admission of arrivals changed too, and 689 suspected its 32 places. The lock was held for 7% of the processor time, and waited for during 5%.

**Tiny repairs still do not scale.** When one commit changes a row in each of 4,000 views, eight cores do 1.2 times the work of two. A repair with its patch takes about 6 µs under the lock and 16 outside, spread over the queue, the view and the group.
The benchmark that opens views gains 1.7 times, but one goroutine makes all its requests.

## Where it leaves two workloads

One run each at scale 1, with three of ten quiet cores for the node. They include all other work up to this commit, such as streamed transactions, narrower routes and flat rows, so they do not show what this change gained by itself.

| ms | Grantham at `93e69266` | now | Bulkhaven at `ee4c080f` | now |
|---|--:|--:|--:|--:|
| commit to client, p99 | 9,329 | 125 | 2,960 | **501** |
| first load, p99 | 21,247 | 159 | 14,387 | 89 |
| a large change, to its last client, longest | 11,351 | 94 | 20,777 | 569 |
| beside a large change, longest | 11,767 | 37 | 17,210 | **250** |
| hits a second | 442,000 | 4,200 | 160,000 | 21,400 |

Bulkhaven's earlier figures are from its README, on a machine with other work. It still misses two bounds, in the one second after each `season`; in all other seconds the p99 is about 50 ms.
Matching those 14,400 wide rows takes 140 ms of processor time, so about 50 ms on three cores, and nearly every client has a view of that table. We did not trace the rest.
Sending is 35% of the node's time there, against 18% for all work on views and ticks, and direct writes to Postgres also waited 190 to 340 ms in those seconds.
