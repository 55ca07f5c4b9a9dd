# 935: CI's stages run side by side, on cores of their own

**Problem.** CI took 30 minutes on 32 cores. It ran nine stages in turn, with settings chosen for two cores: three Go packages at a time, and three TypeScript files.

## What the work is

We timed each stage in a fresh clone, on a few cores of a 32-core machine whose other cores were busy. The Go and npm caches began empty, and later stages reused what earlier ones had compiled.

| stage | cores | time | core-minutes | share of 32 cores |
|---|---|---|---|---|
| `prepare`: download and build | 10 | 0:49 | 4.6 | all |
| `test-ts` | 4; 8 | 6:00; 3:25 | 23 | 4 |
| `test-go` | 4 | 7:04 | 25 | 4 |
| `test-e2e` | 2; 5 | 13:52; 5:42 | 24; 17 | 5 |
| `test-upstream`, three shards | 2 | 4:06 | 7.5 | 2 |
| `test-timed` | 2 | 3:19 | 3.6 | after `test-upstream` |
| `race-timed` | 3 | 4:55 | 12.5 | 3 |
| `race-upstream`, three shards | 2 | 5:59 | | 3 |
| `race-go` | 2 | 3:09 | | 2 |
| `race-lab` | 2 | 3:12 | | after the first of `race` |
| `known`, 70 bugs | 6 | 5:48 | 18 | 6 |
| `test-release`, without the git URL (1:12) | 2 | 7:43 | 13 | 3 |
| `lint` | 2 | 2:18 | 4.1 | after the first stage |

That is about 160 core-minutes, so 32 cores cannot do it in under five minutes. The longest chains above add up to between eight and nine. This is a sum of parts, not a timing of the whole.

## The whole, timed

One run of `c6a4eb04` took **10:04** and 174 core-minutes. It had a fresh clone, 32 cores and an empty Go build cache. Go's modules, npm's cache and the Postgres builds were already on the machine.

| cores | stages, in turn | together |
|---|---|---|
| 32 | `prepare`, before all others | 0:36 |
| 2 | `test-upstream` 5:56, `test-timed` 3:33 | 9:29 |
| 2 | the build for `race` 0:53, `race-go` 5:02, `race-lab` 3:17 | 9:11 |
| 4 | `test-go` | 7:15 |
| 3 | `test-release` | 7:11 |
| 4 | `test-ts` | 7:06 |
| 5 | `test-e2e` | 6:59 |
| 3 | the same build, `race-timed` 5:49 | 6:42 |
| 6 | `known` (28 bugs) 5:03, `lint` 0:48, `upgrade` 0:50 | 6:41 |
| 3 | the same build, `race-upstream` 5:36 | 6:29 |

Our sum of parts was over a minute short. For the last two minutes only four cores had work, since a stage can take over cores only within its own `make`. One pool for all stages might save
those two minutes. We left the shares alone: the bound is 12 minutes, and two chains would both have to shrink.

The run found three faults, each where one change met another's test:

- **The lab's checker panicked after any migration that drops a column.** It asked the gone column for its type. No test of the checker dropped a column, and only P51's "failed for another reason" showed the panic. The checker now has such a test.
- **A test expected one refusal in the metrics, and saw four.** Clients now reopen a refused query. The test's client has `NoRetry`, and the count is still one.
- **A test expected a closed table after a load of only rows.** That load now waits for `levada resume` ([965](0965-trying-the-seal.md)). The test now checks that no snapshot shows a row of the older, looser rule, during the wait or after it.

## Options

- **Start everything on all cores.** This would come nearest to five minutes. We did not take it, because many tests assert real timeouts. We tried it in small: the race tests of
  all packages but upstream, three at a time on two cores, with one more test process beside them for a minute. A write that must recover in 5 s took 5.2 s, beside gateway's and the store's busy tests.
  With those split into `race-timed` and `race-go`, and a core for each timed package, the same test passed.
- **Fixed shares of the cores (chosen).** A stage that ends early leaves its cores idle, but no stage can starve another. Short stages take over the first cores that come free.
  `lab/stages` reads its own affinity mask, so `make test` and `make race` divide their shares again in the same way. On two cores all stages run in turn.
- **Leave `make known` or the other platforms' builds to a periodic run.** This would free nine cores, and check less.

## Wrong guesses

- Gateway's 140 serial tests with 36 sleeps looked like waiting. Nearly all those sleeps are on a simulated clock. Of the package's 56 s on two busy cores, 30 s go to three floods,
  which are work. We left them whole, and start the package first.
- The end-to-end tests were said to "mostly wait". Twelve at once keep two cores fully busy. In that state `TestStallOfPostgresOrTheLogMovesNobody` failed once: 11 of 24 clients moved.
  It passed with fifteen tests on five cores. We suspect that one node recovered from the shared stall over `settledAfter` (2 s) later than the others. The test is unchanged.
  But no node logged that it asked clients to move, so the starved clients may instead have taken their nodes for silent, as in P51.
- Under the race detector, beside two other packages on three cores, `TestASilentConnectionToPostgresIsReplacedWithinFiveSeconds` took 5.1 s in one of two whole runs.
  Noticing the silence takes up to 3 s of the 5, and the rest went to a write of 21 operations on a new connection. The test and the watchdog are unchanged, and that package now has its cores to itself.
  Cheaper writes, or a shorter `suspectAfter`, would give the promise itself more slack.

## The programs that tests use

The headless shell from npm hid a bug with frozen tabs, so the tests now run a whole Chromium. All 1,015 TypeScript tests passed in it unchanged.
Postgres 17 and 18 come from conda-forge where there is a program to install them. Those builds have ICU 78, and npm's have an ICU from before Unicode 11. Four tests exist to cover
such an old ICU, and would have passed without covering it, so they still take npm's build.

**Cost.** The runner has 200 lines. Three scripts that fetched programs became one.
