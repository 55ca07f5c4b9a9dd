# 1201: Room for the tests that have timeouts

**Problem.** Three runs of CI in a row failed, each on another test with a real timeout. In [the last](1200-a-copy-from-before-the-first-mark.md), a restart of Postgres that should begin after one second began after six.
Yet each stage had [cores of its own](0935-stages-on-cores-of-their-own.md). CI had also grown to between 12.5 and 14 minutes, with many cores idle for the last third.

## Three causes

**The stages shared one session.** Linux can share a core out by session, and it spreads a session's weight over all the cores that the session uses. Each Postgres backend starts a session.
So a backend had its whole weight on one core, while a node there had a sliver of the one weight of all CI. Pinning does not change that. We ran two busy loops on one core for 2 s:

| one loop is in | the other is in | the first gets |
|---|---|--:|
| a session that is busy on all 32 cores | its own session, like a backend | 7% |
| its own session | its own session | 50% |
| its own session | its own session, under `nice -n 19` | 50% |

Now each stage has a session, and so has each process of a local cluster. The second also holds in the lab, where the tailer and the log share cores with Postgres.
So compare two builds only under the same lab.

**The timed stages had no idle cores.** The lab's tours took 12 core-minutes in under four minutes, on four cores that also ran the simulation and the hub's tests. And the number of tests at once grew with a stage's cores,
so more cores gave no room. Now the packages that only compute have stages of their own, and the others run fewer tests for each core.

**`lint` could read a test's files.** The tests of Solid 2 write an app under `packages/solid/scratch`, which the linters did not ignore, and `lint` runs beside them. We found this by reading, and showed it with one such file.
Git and Go now ignore every folder that tests write to.

## Options

- **Run the packages that compute at the lowest priority, on all cores.** By the last row above, `nice` does nothing between sessions. And a starved simulation, which asks Postgres too, would have timeouts of its own. Not built.
- **Shard the store's tests under the race detector,** which were the longest stage. Two tests have most of the time, and their seeds already run side by side. They only needed more than two cores.
- **One pool of cores (chosen).** Each stage asks for a number, and begins when that many are free. Before, `test` and `race` divided fixed shares, and could not use the nine cores of the short stages.
  Those pay for the room. The log now says how busy each stage's cores were.

**Wrong guess.** We first took the table's 7% for a mistake in the measurement.

## The hunt

We then ran most stages on three cores of a busy, shared machine, with as many tests at once as they have in CI. Three more tests failed by chance.

| test | cause | now |
|---|---|---|
| A silent connection is replaced within 5 s, under the race detector: 5.04 s | Builds with invariants check each statement of a write with two regular expressions. The detector made that a third of the test's processor time. [935](0935-stages-on-cores-of-their-own.md) had blamed the test's neighbours. | Each text is checked once. Each case takes 3.4 s in all, from 6.6. The test is unchanged. |
| Random bulk jobs: "no resume was by a record" | Only the device's first return can use its record, as logged hellos showed. A node waits 0.5 s for one, and may first have to connect. That this wait ran out is from reading. | Three devices return, and each is compared with SQL. The test of resumes had the same cold read, and now has the node connect first. So the first test's guard has three chances for one, and no test demands that a node's first read succeeds. Without it a resume costs more bytes. |
| A client's memory beside a long view: 2.3 MB too much on the heap, in a run that took 20.5 s for the usual 5 | A store flushes after 20 s, and a flush has buffers. Seen once; the cause is from reading. | It runs on a simulated clock, and measures when all else is at rest. Its bound is unchanged. |

| stage | core-minutes, on that machine | cores before | now |
|---|--:|---|--:|
| `test-ts` | 30 | 4 | 6 |
| `test-e2e` | 27 to 30 | 5 | 7 |
| `race-upstream` | 19 | 3 | 5 |
| `test-upstream` | 15 | 2 | 5 |
| `test-lab` | 12 | 4, shared | 5 |

**What is left.** Under the race detector, the follower's test of a million rows used about 70 s of a wait that ends at 120 s, on crowded cores. Its stage has a fourth core now.
A rolling restart behind HAProxy may delay a commit by 1 s, and took 0.24 to 0.46 s. A machine that stands still for a second can fail that, and [the lab's short runs](0440-a-lab-that-does-not-fail-by-chance.md).

## The whole, timed

One run of `cb1c3515` in a fresh clone passed in **12:45**, with 246 core-minutes. Go's build cache was not empty, and a soak shared two of the 32 cores. That misses the aim of 12 minutes.
The build took 1:07. The last to end was `test-release`, by 50 s, so it should begin earlier. The stages with timeouts were 38% to 88% busy: the lab 68%, `test-e2e` 73%, `test-ts` 88%.
So on a machine half as fast they have no idle cores. The hunt ran those three in that state. The whole was not run on two cores.
