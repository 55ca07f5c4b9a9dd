# 587. Views that have nothing to do are frozen

**The problem.** A node with 13,333 Tallyboard clients has 260,000 views, and most wait minutes for a change. Each kept its lists as Go slices, and each of its rows as an object of its own. That made a live heap of 1.44 GB,
with tens of millions of pointers for the garbage collector to follow.

**The options.**

1. *Free rows by hand, outside Go's heap,* as `18a7216` did. The collector then has next to nothing to do. But one core repairs a view while another reads its earlier result, so every set of rows would need atomic reference
   counts, and a mistake would be a wrong answer. We did not build it again.
2. *Keep only keys and hashes for an idle view,* and read its rows again when it is next needed. That would save the most. But whether a row has changed would then rest on a hash or on its version, and a version also changes with
   columns that the user may not read. We did not build it.
3. *Serialize an idle view's lists, and put its rows in one allocation.* This is what we built (`bd56588`).

**How it works.** When a view is first computed, the rows that no other view has lately asked for go into one block. Its lists are then written as a string of varints, in which a row is an offset in that block. The next change thaws
the view, which takes a microsecond or two. A build with the tag `invariants` thaws every view that it freezes, and compares the two.

**What it gained.** Tallyboard's live heap went from 1.44 to 1.15 GB, and a collection on Quaydesk from 0.8 to 0.4 s. The reports of those two runs were lost.

**A mistake, found later.** A view that was frozen again gave its lists to a `sync.Pool`, for the next new view. But far more were put in than taken out, and a pool keeps its contents through one collection.
So much of the memory that freezing should have freed was still counted as live. Now only a new view's lists are reused, and the freezer looks only at the views that are thawed (`810324c`).
The lists of thawed views went from about 190 to 50 MB ([before](runs/patches-before-tallyboard.json), at three times the commit rate; [after](runs/garbage-after-tallyboard.json)).

**What is left.** Of 1,000 MB that are live, 350 are rows, 130 the sets that list them, 110 the views themselves and 70 the subscriptions. With the room that the collector needs, a client still takes more than in `18a7216`.
