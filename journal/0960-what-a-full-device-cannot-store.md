# 960. What a full device cannot store

## The problem

The seeded test of [959](0959-the-queue-under-random-faults.md) was relaxed three times after it failed. We held each change against the promises and against ee4c080f.

| the change | verdict |
|---|---|
| Order across tabs counts only once a write is queued | Right: two tabs' writes have no order until one is stored. But it also let a tab in memory overtake what was queued before that tab loaded, so the test now checks that |
| With several tabs, a saved row must show only in a complete answer | Wrong. It hid that a tab which had rows lost them all, if the log was deleted before it had read the last entry. ee4c080f deleted the log in the same way |
| A child may be lost if the device could only delete | Wrong, by promise 75 |

## Outcomes and ids

A leader that drains tells the other tabs each outcome **before** it deletes the write. Told afterwards, the outcome would die with a leader that crashed in between.
Hearing settles nothing. A tab uses what it has heard only in place of an `unknown`, so [905's rule](0905-a-queue-has-one-home.md) holds.
A write that needs a heard id carries that id onto the device, since the next leader may have loaded later. The id holds only in the epoch and history in which it was made, so it cannot name another row after a restore.

We reasoned about two other designs, and built neither:

- Leave every insert on the device and in the ledger until its id is stored. That needs no channel, but any long queue would stall on the ledger's 64 KiB, which is C4 again.
- Put the real id into the child's text. That is smaller, but a restore could then give the child another parent.

## Rows

A tab whose new rows do not match the stored digest now undoes them, and shows its earlier rows as `partial` until the log is rewritten. A saved write stays as a guess, and is reported only when rows that have it arrive.
A page that loads while the log is deleted is still empty and `partial` for that moment. Deleting only under the leader's lock would end that, but closing the browser could then bring back rows older than those shown.

## What the stricter test found

- In 3 of 150 runs with three tabs, our first version reported a heard `saved` before the tab had the row. A heard outcome now has its version, and waits for the next patch.
- In 1 of the next 150, a page overtook its own queued write. Two tabs had stored writes at once, and the one that failed took back the note of a queue, which the other had just confirmed. The note now tells a tentative mark from a confirmed one.
- In 1 of a further 200, a tab that went on in memory reported an outcome that a drain had stored, again before it had the row. It now waits in the same way.

## The cost

The mends added about 700 bytes after gzip, and 249 were spare. Another order of imports gave back about 280, and three more closures and shorter internal names most of the rest.

Two cases are left, each with a known test. H960 is the long queue that waits between a parent and its child. H961 is a temporary id that is used by a page which heard nothing. To end either, the ledger would have to keep chosen results. [1070](1070-postgres-remembers-real-ids.md) does that, and deletes the ids that tabs told each other.

The last 150 runs with three tabs found one more, H962 (seed 2046). A tab in memory waits behind a queue on the device, and every tab that could send that queue has gone. A tab that leaves its device with the queue unsettled now stops counting on that queue, so the write is rejected as `storage`, like any other that would overtake it. Seeds 2030 to 2070 then held.
