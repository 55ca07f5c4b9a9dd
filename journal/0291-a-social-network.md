# A social network, and lists that hang on a subquery

**Problem.** Every workload so far is cut into tenants, projects or rooms, so nearly every list has an equality to be routed by.
I wrote one that is not, to throw away: 200,000 people and 2 million posts, with feeds, tags, likes, followers and blocks. A post may
be read if it is mine, in one of my circles, or public and by someone who is open or whom I follow. That rule leaves most lists
personal. It has 16 queries and 3,000 commits a second.

With only 3,000 clients the node took 1.05 cores. I timed and counted each plan. Two queries were nine tenths of the views' time.
All runs are single, of 30 s, on 3 cores of a busy machine, so the counts say more than the times.

| | was | cause | is |
|---|---|---|---|
| the 20 most liked posts | 7,000 reads to open | the opener kept trying a root that never wins | 500 |
| the latest posts with a common tag | 37,000 updates a second, 98% in vain | each view looked up the tags of each new post | 1,500 |
| the same with a tag of 1,000 to 5,000 posts | 80 µs an update, and refusals | each new tag made all the view's routes again | 13 µs |
| opening those | 8% of the loop | catching up walked every other view's chain and crowd | not timed |

**The opener** (ed9f4af). A root that must see every change of its table carries a penalty, and was not tried until the others had failed with
that many reads. But `circle is null` counts as a route, though it is most of the table. Failures now add up, and once the root with the
penalty has proved cheaper all the same, the others get only 256 reads before it. I first thought of not counting `is null` as a
route. That would not have helped `visibility = 'public'`.

**Routing by the children** (b5a89b8). A view that needs a child which names its parent's key was already nudged by a new child
([002](0002-views-as-windows.md)). But it still heard of every parent. Now the node reads a changed parent's children once, and offers the
parent under their nudges. Nobody is billed for those reads, so a change gets 64, and past them goes to every view as before.
The other option was to keep the chain and test the children's values before each update. That stays linear in the views.

**Drivers** (b5a89b8, a3e74f7). [181](0181-crowds.md) had left this unmended. A window's routes lie in one block, so I first planned a block for each of the
driver's rows, at 24 bytes more for each. But a route too many is harmless, as the random test shows whenever it makes all hashes collide. So
new routes go in a further block, lost ones stay, and all are made afresh when a quarter has changed. That left ticks of 50 ms, in which
300 views each walked 5,000 entries to put one in its place. Nothing needs a driver's order, so it now has none. A lost row still costs a walk.

**Catching up** (5407b0b). Views that are joining were the last to register, so they are at the front of every chain, and the walk can stop at the first other one.

| | clients | cores | commit p99 | open p99 | misses |
|---|---|---|---|---|---|
| before | 3,000 | 1.05 | 76 | 81 | 0 |
| the opener, and routing by the children | 3,000 | 0.70 | 149 | 75 | 9 refusals |
| b5a89b8 | 3,000 | 0.49 | 52 | 21 | 0 |
| b5a89b8 | 12,000 | 1.43 | 185 | 85 | 0 |

The refusals came from the drivers, on a day that made the node count as strained.

**Tested** by counts in `internal/group`, and by the random test, which now also runs out of reads for children. Each of four breakages made on purpose failed it
within 1,500 seeds, but one only after I had made running out more common. Two of the shrunk cases are kept. The lab ran the workload at a twentieth of its
size on two nodes, and found no violation in 1,500 states.

**Still weak.** A rule that gathers a list for each user, such as "my circles", keeps public lists from being shared. So each user opens
the popular tags for itself, at 2,500 to 5,000 reads, and that is a fifth of the node. Compiling such a list runs on the loop, without a recipe.
