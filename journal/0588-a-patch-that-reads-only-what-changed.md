# 588. A patch that reads only what has changed

**The problem.** Making a patch took about 15 µs, where `18a7216` took about 4. That was the largest difference between the two profiles: 21 of the new node's 78 seconds of processor time, against 6 of 40
([new](runs/patches-before-tallyboard.json), [old](runs/patches-old-tallyboard.json); Tallyboard at scale 0.3 with 3,000 commits a second, on a very busy machine).

The cause was the design of [582](0582-route-first-and-immutable-sets.md). A group stores no reference counts, so each patch asked all of its forty views how far they had come and whether they had changed. It then looked for each row that came or went in all of its
other sets. On a node with 260,000 views, nearly every one of those reads is a cache miss.

**What we tried.**

1. *Prefetching, and a compact table of each view's progress.* It helped, but the table was 6 MB and did not stay in the cache.
2. *Two Bloom filters for each group* (`67a6762`), to tell whether a row may be in any other set. The looks went from 3.2 to 2.1 s in 40. But on Tallyboard a row often is in a second view, and the filters could not say in which.
3. *Stored counts for each group,* as the old engine had. They cost a client memory for each row of a view that it shares, which is what we set out to avoid. They were built again for a comparison, in `e1794bc`.
4. *Tell the group what has changed, and keep a small directory of its rows* (`6515e37`). We kept this one, and deleted the first two.

**How it works.**

- The registry has one bit for each view, which says whether the view is current. A whole node's bits are 32 KB. If all of a group's views are current, the patch is made at the latest tick, and no view is read for that.
- A view that changes notes its id in each subscriber, which it has to wake anyway. The patch reads only those views.
- Each group has a hash table of 16-bit entries, each a fingerprint of a row and the place of a set that has it. So a row is looked for only where it almost surely is. Sets of over 512 rows are left out, and are always looked in.
  A client of a shared list of 10,000 rows thus still costs one pointer. The table takes about 3 KB for a Tallyboard client, where the filters took 1.5.

**A mistake on the way.** The first version copied the group's list of sets twice for each patch. That is cheap, except during a garbage collection, when each pointer that is copied has to be marked. The patch now borrows the list.

**What it gained.** Looking in other sets went from 6% of the node's time to 1.5%, and all the work on patches from 27% to 15% ([after](runs/garbage-after-tallyboard.json)). These are single runs on a busy machine, and the second had a third of the commits, so they overstate the gain.
[The comparison on idle machines](0946-two-engines-on-eight-apps.md) has the sum of this and the other changes.
