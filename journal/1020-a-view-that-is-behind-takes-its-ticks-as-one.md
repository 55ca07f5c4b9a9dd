# 1020. A view that is behind takes its ticks as one

**The problem.** On Grantham, an auction house's back office with 8,000 clients, a node with three cores fell seconds behind and stayed there. Falling behind made each view dearer, in three ways.

- The filter that turns away a change which fails a view's tests ran only for views that were current, and only for 2,048 hits a tick. A view that was behind got a repair for every hit.
- A view never merged ticks. It was repaired for each, also for the 36 ticks of one large commit, none of which a client may see.
- Its only way to catch up was to be hydrated again. That registered all its routes anew, searched every later tick for them, and forgot that it had found narrower routes.

**What we built.** The filter's tests of the row now run for every hit. A view is repaired only at the end of a commit, and one that is behind takes several commits in one repair, which reads only the last snapshot.
It is hydrated in the place of that repair if it has more changes than twice the rows that its hydration read, and it then keeps what it has learned about its routes.

| Grantham at scale 1, 20 s, ten quiet cores, one run each | before | after |
|---|--:|--:|
| commit to client, median; p99, ms | 1,512; 9,329 | 189; 3,025 |
| open, p99 | 8,555 | 1,798 |
| first load, p99 | 21,247 | 5,198 |
| updates that never arrived | 17 | 0 |
| busy cores | 2.15 | 2.06 |

Both runs still have the route that takes in NULLs ([1030](1030-one-analysis-of-bounds.md)), so 400,000 hits a second are in vain. "After" also has prepared queries ([1040](1040-compiling-once-for-each-pattern.md)), and its filter still ran under the lock, which [1021](1021-matching-without-the-lock.md) changed.
Merging made being behind cheap, but did not end the waste: 28,000 repairs a second were still in vain, against 16,000 before, when the node got through fewer. Hydrations in the place of repairs fell from 739 a second to none.

## Why a merged repair is right

The code used to say that a view can never merge ticks, since its routes at one tick depend on what it found at the tick before. But its state rests only on rows that its old routes cover, and everything else is read afresh from the last snapshot.
So the hits of the old routes are enough. **We first guessed that it is also enough to join each row's first old version to its last new one. That is wrong in three ways.**

| what goes wrong | example | remedy |
|---|---|---|
| A row changes again after it has left the routes. | A task moves to a project that the user cannot see, is renamed, and then the user joins that project. | Read each row's last version from the snapshot, unless it was hit in the last tick. |
| A row leaves and comes back, while its subquery's rows are routed through it. | An issue moves to another project, loses a label unheard, and moves back. It looks unchanged. | Give the operators a delete and an insert, so that they judge it anew. |
| A row is routed by its children, which go. | An issue loses the label `bug`, and then changes unheard, while the view still has its old version. | End the merge at a tick that changes or deletes such a child. |

One test has a few rows bounce in and out of three kinds of route, and compares the view with a new one. It fails when any one remedy is taken out.

*Lost, on paper:* routing the net changes of the whole span again. It needs no such reasoning, but costs all the changes of the span for each view, or a merged batch for each pair of ticks.
*Lost, on paper:* repairing tick by tick inside one task. It saves the tasks, but a row that changed 100 times still costs 100 repairs.

## Views must still meet

A client is sent only a version at which all its views have a result, and a merging view has none at the ticks that it passes over. Views that each went to the latest tick would never meet.
[600](0600-views-that-skip-to-the-same-ticks.md) had them skip to the last tick of each second, once they were 250 ms late and had skipped before.

Now the whole ticks are numbered, and a view goes to the one within its reach whose number has the most trailing zeros. From 10 with 21 the latest, it stops at 16, 20 and 21, and skips any of those steps in which it has no hit.
Two views that are at most *n* ticks behind then meet at least once in 2*n*, and catching up takes at most log₂ *n* + 1 repairs. There is no constant to tune, and no view knows of another.

In the third case of 600, five views need three times their core. The longest time without a patch was 2.3 s, and is now 2.7 s: a merged repair there costs nearly as much as a hydration did. That limit of 600 stays: views that are over a second behind may not meet.

## What the checks found

- The hub tested whether a ready query can be answered at a tick by the two ends of its span, and so answered one in a gap. Two of 3,000 random cases with stalled views showed a deleted row. Spans now have `Has`, and asking a view for rows in a gap panics under `invariants`.
- A new personal part waited for its shared part to reach the latest tick. That part now waits for the commit's end, so a query that was opened during a commit of over 30 s would have been refused. It now starts from the last whole tick. The random cases did not find this; we did, while reading another failure.
- A view that was in the bulk line, and then merged an ordinary commit, told its clients that all was bulk news. They waited 90 ms in the place of 0.06.
