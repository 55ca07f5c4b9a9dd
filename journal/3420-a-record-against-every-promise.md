# 3420. A record against every promise

An independent tester of the promises recorded what clients sent and got back at 6c6414c9, and judged each of the 113 promises by that record. The runs shared three cores.

| record | size |
|---|---|
| A checker of the tester's that replays the WAL, with files, pages, renames and conditions beside a trigger | 8 runs, 92 faults, 32,070 states and 29,750 writes |
| 3,000 Go clients on one view, with placement, spares, TLS, kills, drains and streams of batches | 977,622 states |
| The black-box check with new seeds, which alone judged the restores | |

No saved write was lost, and no answer was wrong.

| verdict | promises |
|---|---|
| held, in what was counted | 94 |
| broken | 22 and 26 by REC2, 34 and 104 by REC3, and 122 by REC1. Each has its file in [bugs](bugs), and is mended. |
| no record can judge it, or this one had no such request | 14, 79, 112, 106, 38, 40, 42, 48, 49, 55, 70, 73, 68, 58, 119, 120 |

The triggers of the known bugs were not staged. Dart, Kotlin, browsers, hostile users and upgrades were left to other testers.

## Alarms that were not traced

- On full cores, one client of the fallback took 39 s to converge after all nodes were killed. Seven more such kills took 11 to 18 s.
- The scene `shared` said three times that too few writes had shared a transaction, each time on full cores.
