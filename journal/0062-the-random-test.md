# The random test

Views, gates, drivers and resumes have too many combinations for tests written by hand. `internal/oracle` draws them.

## How it judges

Postgres can say what a query's answer is, but not which rows a replica must hold: evidence is our own idea. So there
are two judges. A naive reference follows "Which rows a replica holds" sentence by sentence, and every patch is held to
it exactly. Postgres then replays the case's commits, and answers each question that a client answered. Neither uses
package `query`. The reference does not even compare values: each type has a short list in Postgres's order, and it
compares places in that list. Postgres is asked after the run because clients on different nodes are at different
versions, and one batch for a case is cheaper than a snapshot for each.

A quiet client gets no patch, so checking patches alone would miss one that was never sent. Whenever all work is done,
each client is also held to the *latest* version. At the end every query is closed, and the nodes must hold nothing.

Store, hub and client core are the real ones. Gateway, writer and network are stand-ins of a few lines, and a step's
`noise` seeds all their delays and losses. Without it the step runs to rest, so the shrinker, which only cuts JSON,
removes the scheduling from a failure that does not need it. `TestWholeNode` runs fewer cases with no stand-in at all.

## What it ran

| run | seeds | patches | replicas checked | distinct answers | of them from Postgres | failures |
|---|---|---|---|---|---|---|
| at 3f46494 | 100,000 | 1,788,029 | 4,799,537 | 2,747,879 | 271,809 | 0 |
| at 4c09a7b, with crashes and more drivers | 100,000 | 1,798,141 | 4,813,185 | 2,762,474 | 278,819 | 0 |
| whole node, a little before 3f46494 | 480 | 10,525 | 10,525 | 21,534 | 21,534 | 0 |

In the second, 54% of the answers had rows and 13% needed evidence. It had 55,090 crashes, 613,545 resumes (10,478 on a
node that was behind), 150,381 gates, 214,415 views with a driver, and 140,500 ticks during an opening. A seed costs
about 20 ms of CPU on a shared, busy machine. Two processes gave the same digest of all patches for 1,500 seeds.

## It found no bug, so can it?

I expected dozens in an engine that had never run. To trust the silence, I broke the engine in 25 ways, a line each: no
nudge, an opening that misses a tick, a gate that is not negated, a patch inside a transaction, and so on. Within 6,000
seeds, 24 fail; half of them by seed 132, the last at 1,310. They shrink to between 2 and 8 steps. The 25th lets a
rule's `exists` share a view with a query's, which takes two queries made for each other; that case is written by hand.
One case for each is in `testdata/`, and each fails on its broken engine. Breaking things also showed what was weak:

- At first only 29% of the answers had any row. The generator now redraws a query that finds nothing.
- On small tables the opener always takes a plan's first root. The test forces each in turn.
- A row that changes and changes back while its client moves never came up in 4,000 seeds. It is now a move of its own.
- A driver's cut-off went unnoticed for 6,000 seeds. A fifth of the cases now have only short lists that hang on a
  subquery, and it fails at seed 447.
- 14 of the first kept cases passed on the engine that they had caught. Writing a case dropped a row that had shrunk to
  `{}`, and the scheduling had changed since. A case now shrinks as its file will have it. One that needs `noise` can
  still lose its point when the scheduler changes.

## What it does not reach

Tables have at most a few dozen rows, so it never meets what only size brings: the race between roots, the costly lane,
rows of megabytes, hash collisions, or a record that the hub writes for a live socket. It has one epoch. Sharing cannot be
switched off, so it varies only by how many users ask the same.
