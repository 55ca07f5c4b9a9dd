# N40. A process once ended by itself (not reproduced)

**Found by.** [The black-box check](../0800-runs-of-the-black-box-check.md), once, on the former engine and with a planted bug. Its record was lost.

**What we tried.** The same scene, `shapes --seconds 15`, ran with that seed, 270729, and the next three, without the plant, on three cores that other tests shared. All four held, and no process ended by itself.
Nor did one in a run of the bank with drains and lost slots, seed 145001. Fourteen earlier tries had found nothing either.

**Not tried.** The old tab whose promise Chromium once collected during an upgrade. The test's tabs have answered by a callback since, and a call without an answer fails it.

**Fix.** None. The check now keeps the record of any run in which a process ends.
