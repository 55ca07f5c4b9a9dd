# 662. A review of the changed checks, and a refusal that told of hidden rows

**The problem.** Many tests and checks were replaced between `b9051ec` and `30fe842`, mostly by whoever changed the code that they check. A check that has become weaker fails no test.
So someone who wrote none of them read every change to a test, a checker, a workload or a fault in those commits, and planted bugs where the reading left a doubt.

**Six checks were weaker than those that they replaced, and are strict again. One failing seed was a real leak, which is mended, and another was a false alarm.**

## Checks that had become weaker

| commit | what was lost | how we knew | now |
|---|---|---|---|
| `272d6e5` | No test had several users share the rate for reading. | With a rate for each user, four took 0.4 of a core. | `TestUsersWhoSendMuchShareOneRateOfBytes` is back, and catches that. |
| `272d6e5` | No test charged a hello to that rate. | With the bytes before the token left free, all the gateway's tests passed. | `TestALargeHelloIsChargedWhereverItsTokenIs` |
| `a65f27e`, `cb8b986` | A planted bug that some seeds did not reach was replaced by an easier one, in other code. | By reading. | The first bug is back beside the second, as `room-is-made-with-room-to-spare`. A test of the hub catches it, to the byte. |
| `9d08cef` | In the simulation, one user who was over its own memory excused the end of every user's queries. | By reading. | It excuses only that user's. |
| `edcfc67` | The twins compared states and resulting rows. Those of `18a7216` also compared each patch's counts, so a needless put or an empty patch showed. | By reading. | They compare the bytes of each step's puts and deletes, and its empty patches. |
| `752f439` | The demo's test scrolled through two pages of a search, where it had been three. | By reading. | It runs both searches. |

The twins leave out the puts and deletes of a step that has a refusal. We first compared those too, and seed 2577 failed: a refusal went ahead of its commit in one twin only, so a row was deleted and put again.
That follows from timing, and [the twins on real nodes](0536-twin-databases.md) make the same exception.

**Promise 70's tests are still not a superset of those at `18a7216`.** Those compared times and counts of work, and so could also shuffle the order of tasks in three cases of ten. The promise gave up equal time on purpose.
For what a user is told, the new tests see more: indexed columns, lengths, absent rows, hidden cells, and rows whose gate changes in the same commit, all of which the old tests left out.

## The other changes

- **Stricter:** `1fb7ab6`, `c1c21b2`, `6c5391a`, `652fb0a`, `25f00b0`, `0aaad6e`, `3b92fe4`, `e982153` and `73eb516`.
- **As strict:** `523e8c7` waits for the lab's slot and then judges as before. The flood of pings in `a03391d` has the same bound, and fails when a ping is charged at half its price. `e109f6b` changes only the clock.
  `2e160ca` and `ee0d5ca` follow a change of behaviour, and test the new one as closely. `e1d6ff7` adds a count, and takes no wait out of any figure. `0531e50` judges a table without families as before.
- **Only additions or renames:** the rest.

One check is narrower for a new feature than for the old ones. The TypeScript client's random test demands that an unchanged answer stays the same object, but not in a case with column families.

## Seed 1858 of the twins: a real leak

One commit added rows to a list, and also the row that hid them from the user. The list and the user's gate are two views, and the list was repaired first. It passed its budget, and the query was refused at once.
That told the user of rows that it never could read, and ended a query whose real answer was empty. `18a7216` did the same, and its twins left such rows out.

| option | verdict |
|---|---|
| Keep it as a stated exception. | An app would lose a query for good that fits its budget. |
| Repair a gate before the views that depend on it. | Not built. A view is shared, so it would wait for the gates of all its users. |
| **Hold the refusal until the query's gates have reached the tick at which its view failed.** | Chosen. If a fact has changed by then, the query gets its new views. Only a query that is about to be refused waits. |

`TestRowsThatComeAsAUserLosesAccessDoNotCountAgainstItsBudget` holds the gates back, and the planted bug `budget-counts-rows-by-a-former-fact` takes the fix out.

**What remains.** A very large transaction takes several ticks, and each counts against the budget. We confirmed that rows which such a transaction adds, and hides only in a later tick, still get a query refused.
Mending that needs a view that can fail in the middle of a transaction and be read again at its end. [The promises](../spec/promises.md#what-is-not-promised) state it.

## Seed 21696 of the families: a false alarm

A query was refused for its user's budget, and the simulation found that the budget had room. It had left out the weight of a query that waits for a migration. Such a query stays open on the node and keeps its text, so the node rightly
counts it. The simulation now does too, and the shrunk case is kept.

## The wrong answers of `18a7216`, again

Arrays, JSON, column families and write rules for each verb came after the fix for missing claims, so we tried ten rules that use them, each with seven tokens, on a row, a column and a write.
No missing claim granted anything, and `TestAnUnusableClaimPassesNoDenialOfARowAColumnOrAWrite` keeps six of those rules. A part of a `jsonb` value has no type, so any string is a usable claim for it, and passes a denial of a number.
[The page on types](../spec/types.md#arrays-and-json) now warns of that. The list of promises had none for equality or for claims, and now has 81 and 82.

## Runs

All were on a very busy machine.

- **The twins** agreed on the seeds 1 to 8,000 with the fix, both for hidden rows and for hidden cells.
- **[The planted bugs](runs/mutants-dc649f7.txt),** at `dc649f7`: 40 of 41 were caught on all three seeds. The other never fired on one seed, because ten seconds of Quaydesk updated no row with a large value.
  The same bug is now tried in the simulation (`7626408`), which caught it on those three seeds.
- **[100,000 new seeds of the simulation](runs/simulation-929ec08.txt)** passed at `929ec08`, with the invariants on. They had 6.0 million answers, of which 277,916 were also asked of Postgres.

**Our first start on those seeds failed at seed 4038444,** where two unchanged rows were sent again. The client had resumed by [a brief content](0692-a-brief-content.md), in which the two had the same bucket and check, and the protocol then has both sent.
The check for needless puts was older than brief contents. It now excuses a row only if the content was brief, and another offered row has its very place (`929ec08`). We then ran all the same seeds again.
The simulation still has no `verify` exchange, so a brief content that mistakes a row would be a false alarm there. The gateway's and the clients' own tests cover that exchange.
