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

One client's long queue on a table with `DEFAULT now()` should have lost most, and was not measured.

After the second batch of fixes, the same command gave this, again in three alternating runs on a quiet machine:

| writes a second | ba107268 | c81d9800 |
|---|---|---|
| row writes | 16,073; 16,994; 15,988 | 15,873; 14,614; 16,098 |
| with `-mutators -queue 500` | 4,091; 4,799; 4,723 | 4,061; 3,602; 3,465 |

By the medians, plain mutators have now lost about a quarter. Postgres takes about a tenth more time for each row write.

At f057d1b2 the two took turns once more, on another quiet machine, all with `-queue 500`:

| | ba107268 | f057d1b2 |
|---|---|---|
| seconds for which the host withheld cores | 395; 38; 1 | 76; 0; 1 |
| row writes a second | 7,891; 14,735; 16,606 | 10,905; 16,535; 16,003 |
| with `-mutators` | 2,690; 3,367; 4,671 | 4,190; 4,343; 3,998 |
| with `-mutators -drizzle` | 627; 852; 942 | 635; 777; 686 |
| Postgres 17, commit to client: median, in ms | 8.5; 6.5; 5.8 | 8.0; 8.1; 7.5 |
| … p99 | 19.1; 14.0; 12.6 | 18.4; 17.0; 16.3 |

Only the third pair had the host to itself. There row writes lost 4%, plain mutators 14%, and mutators with Drizzle 27%.
The last two rows are from `go run ./lab/ceilings rate -backlog 20000 -rates 3000`, with the same rows and cores, and the WAL on a disk. They include [the flush before each delivery](bugs/PD31-a-crash-around-a-polled-migration.md), and a commit takes about 2 ms longer to arrive. A slower disk or an awaited standby would add more.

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
The newer commit is from before the fixes of N34 and N35.

## Elsewhere

- Other clients wait for seconds behind a large transaction ([1300](1300-reading-only-committed-transactions.md)).
- The client's bundle grew from under 52,000 bytes to 55,910 and then to about 59,900, and its bound with it.

## Checks at d6f69cd2

- `.ci/run` passed on a fresh clone, in 14 minutes. Two runs on earlier commits had failed, each for faults that were then mended, and one was stopped.
- Tallyboard ran on three nodes through the death of one, with `--scale 0.025 --fault kill-node`. All 4,741 states of its 69 checked clients were compared with SQL, and none was wrong. The machine was busy, so its times mean little.
