# T11. A refusal for lack of memory can tell of a hidden row

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

This bug is open.

**How it showed.** We restored `TestACommonViewCostsTheSameWhateverAnUnreadableRowHas` of `18a7216`. A user guesses at a value in another user's row. The reads are the same for a right guess and a wrong one, and so are the bytes that count
against the user's budget. But the views take 2,261 bytes for the right guess, and 2,221 for the wrong one. On a node that has just the lesser amount free, only the right guess is refused as `overloaded`.

**Cause.** A common view remembers whom its hidden rows mention, and the memory for that is charged like any other. That is one of several ways. A hidden row also decides whether a user has a common view or its own, and which routes a view keeps.
When we had the simulation's twins compare memory, 143 of 500 cases differed.

**What an attack takes.** The user must bring its own views to within a few bytes of their limit, which is at least 512 MiB by default, or else fill the node. Other users' views move the moment at which the node looks. So it takes a quiet node, and hundreds of MiB for each guess.
We have not carried it out against a real node. [Time](../../docs/security.md#what-timing-can-tell) tells the same values, and the same precautions stop both.

**Why it is not fixed.**

| option | verdict |
|---|---|
| Do not charge what a view remembers of hidden rows. | That memory would have no bound, and a query could make the node run out of it. Leaving out only the mentions mends the test's case, and not the others. |
| Charge the most that hidden rows could take. | That grows with their number, which is hidden too. A fixed sum for each view would refuse ordinary queries. |
| Keep nothing that depends on a hidden row. | That is the engine of [410](../0410-a-hidden-value-steers-nothing.md), which made honest searches over ten times dearer. It is no local change. |

**Tests.** `TestALackOfMemoryTellsNothingOfAHiddenRow` is expected to fail. The restored test keeps the reads and the budget's bytes equal, and the twins now compare those bytes after every step.

**A second look.** We weighed two more ways, and built neither.

- *A secret, random slack on each limit.* One guess would then tell little. But an attacker can ask the same guess in a thousand queries, and repeat it, so that raises the price and keeps the leak.
- *Shed what a view remembers of hidden rows, in the place of refusing.* That would be a fix, if every such memory had a form without it: a view of the user's own for a common one, and polling for routes.
  But the user's own view takes other memory, and whether the user has one is itself decided by a hidden row. The refusal would have to go by readable bytes alone, times a factor that no query can exceed, and we know of no such factor.
