# Tests that failed by chance, again: a commit is streamed before it is seen

[Last time](0330-tests-that-failed-by-chance.md) we had about thirty runs. This time the Go part of `make test` ran in loops on seven or eight 8-core VMs for over two
hours: one to three suites on each, with 32 threads, shuffled, and with the race detector. Such a run took about four to seven minutes.

Repeating finds a rare race slowly, so some runs were **shaken**. Either Postgres dawdled at chosen places (`scripts/dawdle.c`), or a running thread was stopped
for up to 0.3 s, two at a time. The first found most of what mattered. The second found only two races, both in tests.

| commit | failed, of whole runs | of whole shaken runs | of shaken runs of a part |
|---|--:|--:|--:|
| a91a50c | 7 of 41 | 1 of 1 | 3 of 3 |
| 48b9a5c | 1 of 26 | 3 of 7 | 2 of 12 |
| 4f847bf | 1 of 13 | 0 of 2 | 1 of 5 |
| 919beff | 1 of 21 | 0 of 5 | 1 of 13 |
| c19b303 | 0 of 13 | 0 of 2 | 0 of 11 |
| 7f36456 | 1 of 19 | 0 of 4 | 0 of 14 |
| 2d99336 | 0 of 10 | 0 of 5 | 2 of 16 |
| 0581466 | 0 of 8 | 0 of 2 | 1 of 11 |
| 8a8d061 | 0 of 16 | 0 of 3 | 1 of 8 |
| d872c9b | 0 of 5 | 0 of 2 | 2 of 16 |
| 0b7c689 | **0 of 26** | 0 of 4 | 0 of 9 |
| 92b4be5 | **0 of 100** | 0 of 8 | 0 of 23 |

Two failures that came in every run are left out: a reach count of the random test (48b9a5c, 4f847bf) and a broken link (c19b303, 7f36456). So are the first runs, of ca91bdb,
which we cut short for the ports below. The last two commits differ in Go only by a change of style.

**We wanted fewer than one failure in 200, and have not shown that.** None in 138 whole runs puts the rate under about one in 46, at 95%. No VM had 32 cores.

## One cause, three times

Postgres sends a commit to the stream once it is flushed. Snapshots show it only a moment later, and a backend can lose its core in between. We knew that in
one place, `levada.vouch`, and had forgotten it in the others. One test failed for it in a plain run. We then widened the gap, and the rest came within half an hour.

- **A row could be lost for good** (36055bc). A row with a TOASTed value that moves behind a fill is noted, to be read again. The fill could look before the move was
  visible, find nothing, and strike the note. It failed in most runs with dawdling and in one without, and in none of ten after the fix.
- **An added table could stay unpublished** (919beff). The keeper heard of the new configuration from the stream, read the old notes, and took its work for done.
  With a gap of 0.4 s, four of four runs failed before and none of four after. The tailer now waits until a migration's commit is visible before anyone hears of it.
  That covers every reader, where a second look by the keeper would have covered one.
- **Tests read Postgres as soon as a write was settled** (f736146, 48b9a5c). That was in every test with a crowd. They now wait for the ledger's row.

Ordinary commits are still delivered at once, since waiting would add a round trip to each. [Writes](../docs/writes.md) says so.
Neither of the first two has a test that fails every time without its fix; the old tests do under `dawdle.c`.

## The rest

| | cause | whose fault | commit |
|---|---|---|---|
| Ports were taken, in 8 of the first 13 runs | We drew them from 11000 to 32000, and these kernels give out 16384 to 32767. We now read the range. | the lab | a91a50c |
| Bounds were missed, in five runs on a disk capped at 200 MiB/s | Commits waited up to 4 s. The tests' files are now in memory where there is room; the same disk then cost no run. | the tests | 48b9a5c |
| No test could make a slot for two minutes | `DROP DATABASE` waited for a backend that never took its signal, probably because a lock timed out just then. Databases are now dropped only while none is in use. | Postgres | 68377ef |
| A pool of two had three backends | Writes that raced each made a copy of the schema, and closed each other's connections. | the node, harmlessly | df61609 |
| A commit passed a dead standby | Commits wait only once the checkpointer has read the setting. With that slowed, two of three runs failed before and none after. | the test | c19b303 |
| A status lacked a node | Probably it missed the roll call of 0.4 s. | the test | c19b303 |
| A question found nobody to ask | Probably it overtook the subscription, which went by another connection. | the test | e78096f |
| A patch was not held | Probably a sender had looked just before. | the test | 0b7c689 |
| Three data races | | the lab | b1070da, c19b303 |

The test of every type drew a fresh seed in each run, and now takes it from a flag (706c0dd).

## Still open

- `TestEveryMigrationIsFollowedWithinTheEpoch` once gave up after `VACUUM FULL`, with dawdling. We guessed at the keeper's first look at the catalog, which fell just then,
  but some hundreds of runs aimed at that did not repeat it. It may be the tailer's bug. The test now prints the tailer's state when it gives up. (It was [the copy's](0511-four-doubts-traced.md).)
- `TestAQueryClosedInTheLineHasItsGraceFromThen` fails if one thread stands still for 0.2 s while others run. Only shaking did that, once.
- Clients leave a frozen node after 4.8 s, and the test allows 5. Of about sixty runs that we looked at, the slowest took 4.84 s.
- The test that kills a writer of the copy, and the engine's storm, depend on timing by design, so no seed fixes them.
