# 3020. An outside check of releases, files and phones

Somebody who wrote none of the work since `4e08d126` read its promises and its changes to tests, and then ran the long checks on new seeds.

## The promises

Promises 118 to 127 are new, and 113 to 117 are unused. Each new one has a test. 121, 122 and 124 to 127 also have a verdict in the black-box check, in the scenes `releases`, `field` and `files`.
118 to 120 and 123 are only tested, or judged by the lab's checker: the black-box check has no native client, and does not read the log of failed writes. Its list lacked 120.
`follows-renames` had no planted bug. It now has a swap that is made by copying values, and catches it. `keeps-queries` and `pending-rows` still have none.

Promise 19 changed as planned, for attachments. **Promise 34 had become weaker, with its text unchanged.** Since [2900](2900-moving-clients-makes-no-time.md), a busy node keeps its clients for 10 s beside a current node whose machine is over three quarters busy. That is now the known issue HB1.

## Changes to tests and checkers

| change | verdict |
|---|---|
| The lab's checker reads a former name by its column's number | Right, and stricter about refusals. It matches tables by name, so it would accept a former name in a table that one migration has dropped and made again. It does not judge whether a write had to be held. |
| Tests that expected a rename to refuse a query | They now compare the answer. One had stopped looking at the client's other query of that table, and looks again. |
| Sizes for `too_large` | They follow the new limit. Both edges are still tested, and so is the former limit of other messages. |
| `orm.test.ts` expects `not_found` | The manual's example now acts as the user. Nothing is lost. |
| The demo's test of a rejected write watches less of the page | The list of rejected writes now shows their texts. The test still proves that it saw the right ones. |
| The plan of cores no longer has to find 8 for a tenth of one's work | That is the design of [2920](2920-a-node-on-a-full-machine.md), and has its own test. |
| `checkReads` allows a repair's statements | Each is counted, by table and node. But the lookup of lost keys could have any condition. It may now only compare keys. |
| A wider `varchar` makes a new schema | Right, since clients must know the length. The test still requires the same rows and epoch. |
| `4e08d126` | Both fixes are right, and neither had a test of its own. Each has one now. |

## What the runs found

- **A use after free.** A repair of a user's sums walks the subtotals' changes of each tick, but retained only the last tick's. A view that ends or starts over lets its ticks go, even while its step is paused. That step's result is thrown away, so we saw a panic and no wrong answer. It came with `85e2e066`, and was never released. The case is `a-paused-sum-loses-its-ticks`.
- **A wrong sum** beside a search, at `199b5f83`. It was the bug in the views' filter that `e38c4682` had just fixed.
- **A slow node stopped shedding too soon.** Its test failed in 27 of 30 runs. See [2902](2902-a-slow-machine.md).
- The random test of a whole node gave the Go client a bare string for a JSON column, which is rightly rejected. That was a fault of the test.
- The random test of transactions took an empty table for a locked one. It now compares that too.
- The scene `search` could not start, since its SQL had moved to another page.

The first two came from 6,600 new seeds of one test, of which CI runs the same 660 each time. So new seeds are worth running after every change to the engine.

## The runs

[0800](0800-runs-of-the-black-box-check.md) has those of the black-box check.

| run | commit | result |
|---|---|---|
| `make upgrade` | `84f7b626` | Passed from both releases. |
| `make mutants`, seed 302, stopped before its end | `199b5f83` | 33 of 58 were caught on all three seeds, and 23 did not finish. `node-reads-released-mentions` met the test's own JSON fault on one seed. **`room-is-made-with-room-to-spare` never fired,** which was not traced. |
| its trials without a bug | `199b5f83` | 18 of 21 passed. The others found the use after free, the wrong sum and the JSON fault. The long lives also panicked once, with a row at two versions, and once ran out of time. Each of those seeds passes on the mended code. |
| the oracle's random tests, on 2,000 seeds from 3050000 | `3dd9ae08` | 15 of 16 passed. `TestRandomLongLives` was stopped before its end. |
| the soak's random transactions, 60 seeds from 3020 | `5deec23f` | 59 passed. Seed 3020 had the empty table, failed again, and passes since that was mended. |
| the soak's `migrate` on Tallyboard | `5deec23f` | **Failed,** with no wrong answer: three recoveries took 35 to 44 s, at a load of up to 195. We stopped the next run, and made no other. |
