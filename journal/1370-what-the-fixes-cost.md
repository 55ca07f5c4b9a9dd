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

Mutators that use an ORM, and one client's long queue on a table with `DEFAULT now()`, should have lost most, and were not measured.

After the second batch of fixes, the same command gave this, again in three alternating runs on a quiet machine:

| writes a second | ba107268 | c81d9800 |
|---|---|---|
| row writes | 16,073; 16,994; 15,988 | 15,873; 14,614; 16,098 |
| with `-mutators -queue 500` | 4,091; 4,799; 4,723 | 4,061; 3,602; 3,465 |

By the medians, plain mutators have now lost about a quarter. Postgres takes about a tenth more time for each row write.

## The slice and the crash

The commands of [the figures](../docs/figures.md#one-machine) ran in turn on Postgres 15, three times each. No answer was wrong.

| | ba107268 | bc83627b |
|---|---|---|
| seconds for which the host withheld cores | 133; 284; 3 | 375; 388; 12 |
| the slice: commit, median, in ms | 36.4; 36.4; 33.4 | 35.7; 40.6; 35.7 |
| … p99 | 140; 146; 152 | 131; 185; 152 |
| … open, p99 | 24; 70; 23 | 28; 103; 54 |
| … first load, p99 | 48; 256; 53 | 73; 318; 197 |
| … a hot row | 206; 197; 298 | 205; 264; 426 |
| … clients for each core | 9,995; 8,972; 9,648 | 9,383; 7,702; 8,865 |
| … Postgres's cores | 4.26; 4.51; 4.25 | 4.53; 5.22; 4.67 |
| the crash: recovery, in s | 9.1; 14.2; 6.6 | 20.2; 13.0; 9.4 |
| … the others' p99, in ms | 262; 825; 292 | 693; 450; 311 |

The host took more from each newer run than from its partner, so the third pair is the fairest. There, a core serves 8% fewer clients, Postgres works 10% more, and recovery takes 2.8 s longer.
The newer commit is from before the fixes of N34 and N35. What PD31's flush costs from Postgres 17 on was not measured.

## Elsewhere

- Other clients wait for seconds behind a large transaction ([1300](1300-reading-only-committed-transactions.md)).
- The client's bundle grew from under 52,000 bytes to 55,910 and then to about 59,000, and its bound with it.

## Checks at d6f69cd2

- `.ci/run` passed on a fresh clone, in 14 minutes. Two runs on earlier commits had failed, each for faults that were then mended, and one was stopped.
- Tallyboard ran on three nodes through the death of one, with `--scale 0.025 --fault kill-node`. All 4,741 states of its 69 checked clients were compared with SQL, and none was wrong. The machine was busy, so its times mean little.
