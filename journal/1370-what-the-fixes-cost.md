# 1370. What the fixes cost

## Writes

`go run ./lab/ceilings writes -rows 200000 -pg-cpus 0-3 -levada-cpus 4-6` ran on a 32-core machine that did nothing else, with the WAL in memory. The two commits took turns, three runs each.

| writes a second | ba107268 | 1a1aa9e0 |
|---|---|---|
| row writes | 16,285; 18,834; 16,888 | 17,101; 17,702; 17,946 |
| with `-kind trigger` | 6,381; 6,696; 6,695 | 7,549; 7,226; 5,904 |
| with `-mutators -queue 500` | 4,371; 4,819; 4,745 | 4,204; 4,248; 3,816 |
| the mutators' p99, in ms | 401; 428; 373 | 474; 545; 611 |

Plain mutators lost about a tenth. Row writes did not move beyond the noise. That commit is from before writes named their types.

Mutators that use an ORM, and one client's long queue on a table with `DEFAULT now()`, should have lost most, and were not measured. Nor were the slice and the crash.

After the second batch of fixes, the same command gave this, again in three alternating runs on a quiet machine:

| writes a second | ba107268 | c81d9800 |
|---|---|---|
| row writes | 16,073; 16,994; 15,988 | 15,873; 14,614; 16,098 |
| with `-mutators -queue 500` | 4,091; 4,799; 4,723 | 4,061; 3,602; 3,465 |

By the medians, plain mutators have now lost about a quarter. Postgres takes about a tenth more time for each row write.

## Elsewhere

- Other clients wait for seconds behind a large transaction ([1300](1300-reading-only-committed-transactions.md)).
- The client's bundle grew from under 52,000 bytes to 55,910 and then to about 59,000, and its bound with it.

## Checks at d6f69cd2

- `.ci/run` passed on a fresh clone, in 14 minutes. Two runs on earlier commits had failed, each for faults that were then mended, and one was stopped.
- Tallyboard ran on three nodes through the death of one, with `--scale 0.025 --fault kill-node`. All 4,741 states of its 69 checked clients were compared with SQL, and none was wrong. The machine was busy, so its times mean little.
