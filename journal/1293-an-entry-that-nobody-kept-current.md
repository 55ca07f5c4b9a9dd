# 1293. An entry that nobody kept current

**The problem.** In the soak with seed 970108, one Quaydesk client ended without the last of a list's fifteen rows. That is a wrong answer under default settings, and the run's fault had no part in it.
We checked that client's rows at its own version, and then replayed the run's commits into a node with `invariants`. That failed within seconds: a window's rows were out of order.

## The cause

A common view keeps an entry for a row that fails only for want of a user's token. A verdict stops at the first test that fails, so it also keeps some rows that would fail a later test, such as "is urgent or tagged".
The view may be routed by that later test. It then does not hear when such a row moves, and the entry stays where it was. That alone only costs a mention too many. But two shortcuts took every entry for current:

- An update that moves no row swaps the row in place. It gave the outdated entry cells that belong elsewhere, after which searches of the window went astray.
- A row that moves with the same verdict was put in without a look at its new place. If it came back to its outdated entry, it had two there.

## Options

| | |
|---|---|
| Go on with a verdict until some test fails whatever the tokens | Not built. Each hidden row would cost all of the query's lookups. And it is right only as long as verdicts and routes agree on what is sure to fail. |
| **Let entries be outdated, and say so in the invariant** | Chosen. Such a row is not swapped, and a row that moves replaces what it finds in its place. |

The replay then agreed with SQL after each commit to that team, in 39 views of different ages. A test of forty rows fails in both ways without the mend.
We have not timed the repairs that replace those swaps.

## Why the random cases missed it

We believe that their tables are too small. It takes a hidden row inside a full window, outside the view's routes, and three changes to that row in order.

**Wrong guesses.** We first suspected the index that the node had just built, and the ties in the sort order that a bulk update had made.

## A sibling, in any view

An independent reading of that mend found another old row that the swap took for current. A relation's window names its join value by *some version* of a parent row.
If that parent moves to another join value while a second still shares the window, the old version stays. A later edit of the first parent's title swapped it for the new one, and so gave the window another join value.
The client then missed changes to the related rows.

So the guard for common views was too narrow. **Now no view swaps an unsent row that differs from its new version in a column that moves rows.**
A random test that compares all cells with a model failed 7 of 288 seeds before, and none after. Both faults came with the swap of [1110](1110-the-full-slice-under-a-profiler.md), except the second shortcut above. 0.1.0 has no swap.
The kept random cases found neither, so they need larger tables and longer lives for each row.
