# 1025. A second reading of the redesigns

**The problem.** Entries 1000 to 1090 replaced many mechanisms, and their tests with them. The random cases run for some hundreds of ticks, so they cannot show what happens only to an old node.

## A tick that every view missed

Matching runs without the lock ([1021](1021-matching-without-the-lock.md)). It passes a view by if that view already looks at the whole tick, which the view says by a mark: 31 bits of the tick's number.
A view that had never been marked had 0 there, and that is the mark of tick 2³¹. So after 124 days at 200 ticks a second, one tick would have reached no such view. Their clients would have kept wrong rows, with right digests.
A view that had been marked would likewise have missed the tick 2³¹ later.

We found it by listing every counter that the redesigns had cut to 32 bits, and showed it by setting a registry's tick number by hand (`TestNoViewMissesATickWhoseNumberHasComeRound`).

| option | |
|---|---|
| Keep the whole number | A view would grow from 224 bytes to the next size, 240. |
| **No mark is 0, and each step of a view clears its mark** | One store for each step. A marked view has a hit, so that step comes long before the mark comes round. |

Three other counters come round harmlessly. A set's lineage only chooses a lock, a frozen view's mark only decides whether it stays thawed, and the reuse of a route's owner costs a hit in vain.

## Tests that had become weaker

| test | what it had lost | now |
|---|---|---|
| A personal part that skips ticks | It asked for at least two merges in all, and no longer hydrated the part, which was the way to [E1](bugs/E1-personal-part-lost-its-feeds.md). | It runs both ways, with exact counts for each round. |
| A view that is hit too often | It raised the size from which a tick is large. | It has the default, and smaller commits. |
| The repairs of a wide change are bulk work | The same, so nothing tested the class of a large tick's repairs. | It has the default, with a tick on each side of it. |
| A repeated part of a rule | It went with its cache, but also showed that such a part denies under a negation. | That case is among those of unusable claims. |
| Frames that crowd the senders | It went with that measure, so nothing showed that a sent frame reaches any figure which the pacer reads. | A test shows that for the link. Ours failed at first, since loopback does not count as one. |

The simulation excuses a refusal for waiting only if the node had work all the while. A tick that is staged now counts as work. That is right, since no new view can be shown before the tick is published.
