# 684. From a changed row back to a list

**The problem.** A subquery keeps no state. When one of its rows changes, the view follows the joins backwards to the rows of its list, and judges those again. If that takes as much work as reading the list did, it gives up and reads the list again.
So a row with many parents cost each view that it reached *two* readings. Murmurwell suspends 1,560 accounts in one commit, and each has up to thousands of posts. Silverfold shares a folder with a club, and the folder leads to 2,000 photos.
Each took seconds of processor time, and on a slow machine Murmurwell's backlog lasted for 16 s.

**How we knew.** We recorded the first queries of 6,667 clients and the large commits of a run at scale 0.5, and replayed them on the engine and the node's copy, without sockets. A trace of each repair's lookups showed where the reads went.
That harness was not kept. Its counts of work repeat to within a percent, also on a busy machine.

## What we changed

The code is `internal/ivm/reversal.go`.

1. **A change that can only take rows away looks among the list's entries.** A condition is monotonic in each subquery. So losing a row, or gaining one under a `not`, cannot let anything in, and only rows that the list holds can be concerned.
2. **A change that can let rows in reads the parents in the list's order,** and stops at the list's last row. A relation by key, such as "the post that this one quotes", looks again only for the windows that are empty.
3. **Tests come before subqueries.** The parts of an `or` were sorted by their operator, so "it is in a shared album, or it is my partner's" walked five tables before it compared one column, and the view then heard of every change in those tables.
4. **The way back ends at a join value that the view never looked up,** and gives up as soon as a count shows that it is too long.
5. **A new row of a nested driver adds its own routes.** A *driver* is a subquery that is read first, to find the list's rows. When a driver's driver gained a row, the list used to be read again just to find its routes.

| work of repairs, in millions of rows read | Murmurwell: suspend | restore | Silverfold: unshare | share |
|---|--:|--:|--:|--:|
| before | 2.68 | 2.07 | 5.91 | 7.71 |
| with 1 to 3 | 1.27 | 0.83 | 2.61 | 4.17 |
| and 4 | 1.15 | 0.67 | 0.50 | 3.93 |
| and 5 | 1.15 | 0.65 | 0.50 | 1.30 |

[685](0685-an-ordinary-commit-behind-bulk-work.md) has the waits of real clients.

**A wrong guess.** We first blamed the refilling of lists that had lost rows. But restoring the accounts, which needs no refill, cost nearly as much as suspending them.

## A relation that a rule denies to a few

Murmurwell's other large change is one counter of a trending post, and it took 11,842 repairs. Over half were of personal parts that all had the same five posts. The rule "unless its author blocks me" had become a list of ids, which differs
for each user, so nobody could share that relation. If the root of a query is the same for everybody, its common view now keeps such a rule as a subquery, and only the users whom those five authors block get a part of their own. That leaves 5,278 repairs.

We also tried that for roots. It left 4,576 repairs, and 4% fewer views. But under "public, or of my team" it would mention a whole team, whose members now share one view, so we did not keep it.

## How it is checked

The random tests of `internal/oracle` have every feature, and so few deep subqueries whose rows keep changing. A new random test in `internal/hub/nested_test.go` has nothing else, and compares a view that has been repaired 150 times with a new one.
We broke nine guards of the new code, one at a time. That test catches six in over 1% of its seeds, and a seventh in about one of a thousand. The eighth has a test of its own.
**No test reaches the ninth:** a nested driver whose routes also depend on the parent row, which still has the list read again, as all nested drivers did before.

## What is left

- Sharing Silverfold's folder also opens the album of 2,000 photos for the 44 users who are looking at it, at up to 33,000 reads each. Much of that is the planner reading the rule's drivers, which it then hardly needs.
- A row that 4,000 users have in their own feeds is still 4,000 repairs, although only its cells change.
