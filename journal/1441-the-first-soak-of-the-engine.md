# 1441. The first soak of the engine

**The problem.** The tests of [1440](1440-thresholds-that-a-seed-lowers.md) had run on few seeds, and nobody had shown that they cannot fail by chance. One mutant survived one range of seeds in three, and two leads had only been read.

## The soak

We ran the two tests of `make soak-engine` side by side, from the seed 100900000. Neither found a wrong answer. Both found a fault in the test itself.

| what failed | why | what we did |
|---|---|---|
| In 3 of 100 rounds under load, no view started over. | That depends on time. CI's own seed had a single such view under the race detector. | Such a round is checked but does not count, and the next seeds take its place. Twelve in a row fail the test. A hook that stalls a worker would be certain, but the node would then not be the real one. |
| The seed 25870706213 "never runs out of work". | It does, after 2,808 tasks that match one tick. The case had one hash for all keys, and steps of 2 units of matching in place of 4,096. | While such a tick is matched, a step counts in proportion to its size. Endless work still fails. |

The generator has since changed, so that seed now draws another case.

## Chance

- **`TestRandomLongLives`** gave the same digest on two workers and on five. So did all its counts but two, which were over 1,000 in both runs. Its rarest path was taken 42 times.
- **`TestWholeNodeUnderLoad`** passed ten times on five busy cores, and ten times on one. The slowest run took 36 s, and a case is given a minute.
- Both passed under the race detector, the first with 60 cases.

## The mutant

`swap-changes-a-join-value` needs a row to open a window, a second to share it, and the first to leave and then be edited while the view is frozen. Long cases now have that episode (`handOver`), on rows that a client is shown. On the seeds 311 to 313, it is caught by 11, 15 and 12 cases of 400.

## The leads

- **A merge of ticks drops `detoured`.** Harmless. One more reader comes after the merge than 1440 says, but only for a gate. `TestAViewThatTakesTicksAsOneRenewsAPieceThatChangedBack` resumes from the commit in between, and fails if the merge leaves out a row that has changed back.
- **Failed merges are tried again milliseconds apart.** True, and fixed: [LB4](bugs/LB4-a-merge-that-does-not-fit-is-tried-again-at-once.md).
