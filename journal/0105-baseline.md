# The baseline

The tag `baseline` is `abc3e2b714b0`, the first commit that did the main job from start to finish. These are three runs
of each case, which alternated with those of `35c3477` on a 32-core VM whose host was busy. All passed the checker, on a
sample of 500 states. [The performance page](0945-runs-of-the-first-engine.md) has both sides, and the conditions.

| p99 in ms | the slice | the small install |
|---|---|---|
| commit to client | 206, 220, 318 | 117, 125, 128 |
| open | 807, 370, **1,300** | 36, 41, 61 |
| settle | 185, 215, 325 | 64, 55, 87 |
| first load | 1,387, 843, **11,839** | 44, 49, 85 |
| hot row, at most | 272, 289, 400 | 147, 157, 164 |
| node cores | 1.79, 1.78, 1.82 | 0.60, 0.55, 0.60 |
| KB for each client | **241, 240, 239** | 115, 119, 118 |

Bold is outside the bounds. On Quaydesk with 6,667 clients it lost them all, and gave no report.

Since then the slice takes 13% fewer cores and a third less memory, and its opens and first loads no longer have a tail.
Commit to client fell by about an eighth, which three noisy runs only suggest. The hot row has not clearly changed.

**One lab for both.** The baseline's own lab counted too little memory and added more delay, so both sides ran under the
later one: `scripts/measure.sh slice --states 500 --levada WRAPPER`. The wrapper runs the baseline's binary, and drops
`--admin` from `levada log`, which did not have it yet.

**Mistakes in measuring.** I allowed eight minutes for a run, expecting under five. With 5,000 states to check, most took
six to eight, and two were cut off with no report. So later runs checked 500. I also put up to three runs on one machine, which
left Postgres and the load short of cores in the heaviest. And I kept only each run's summary, so the four violations of one
overloaded run of Quaydesk cannot be named. That run should be repeated alone, with its report kept.
