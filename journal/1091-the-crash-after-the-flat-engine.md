# 1091. The crash, after the flat engine

**The problem.** The flat engine and one admission controller were to bring the crash from about 20 s to 3. At two thirds of the size, one run had gone from 12.1 to 5.0 s ([1051](1051-one-controller-for-arrivals.md)).
**At full size it has become worse than 0.1.0,** and we have not mended that.

## The runs

`scripts/measure.sh crash --tls --scale 0.2 --commits 3000 --states 30`, in turn on a quiet 32-core VM. No run had a wrong answer. Waits are in ms.

| | `ee4c080f` | `556d5390` |
|---|--:|--:|
| seconds until the last client is current | 10.9; 10.4; 11.1 | 35.5; 11.4; 49.5 |
| the others' p99 meanwhile | 1,417; 709; 1,579 | 558; 421; 807 |
| share resent | 13.5%; 12.2%; 12.5% | 18.4%; 13.0%; 20.2% |
| the nodes' busy cores, over the whole run | 2.53; 2.47; 2.45 | 2.86; 2.81; 2.85 |
| KB a client | 207; 207; 204 | 87; 84; 86 |

The slice followed, by `scripts/measure.sh slice --tls --states 30`. Its host was busy, most of all in the second run of 0.1.0.

| | `ee4c080f` | `37f28c23` |
|---|--:|--:|
| commit, p99 | 311; 1,961; 181 | 146; 177; 162 |
| the hot row | 1,842; 2,740; 1,832 | 223; 312; 237 |
| clients a core | 9,620; 8,439; 9,725 | 8,954; 8,439; 8,731 |
| KB a client | 210; 215; 193 | 92; 92; 92 |
| seconds for which the VM's cores waited for the host | 2; 426; 24 | 13; 101; 98 |

So the stalls are gone, but a core serves about a tenth fewer clients. Smaller slices had shown 54 KB a client, which the full one does not bear out.

## What we know

This workload has a fifth of the slice's data, and so about 97,000 deliveries a second. Recovery is the crowd's work divided by what the survivor has to spare, and it has less to spare than 0.1.0 had.

- **Steady work costs about an eighth more.** The hold is shorter, 35 ms from a tick's arrival against 50 from a repair's end, and a group searches its own sets ([1012](1012-reference-counts-again.md)), which was 5% of a profile.
- **Connected clients no longer give way.** 0.1.0 held their patches for 200 ms in a crowd, and slowed its ticks. Now the arrivals give way, from 30 ms of lateness. So the others wait less, and the crowd far longer.
- **A slow line feeds itself.** In one look at a slow run, 2,900 clients waited to load and 2,500 handshakes waited too, of a crowd of 3,300. So clients had given up and dialed again. We believe that this is why the result is either 11 s or over 35.
- In the slow runs the node used only about 2.6 of its 3 cores. We did not find why.

## What we tried

These ran beside a whole test suite, on a machine whose load was 30 to 90, so none of them can be compared with another. Each was stopped 20 to 30 s after the kill.

| | clients current, of 16,666 |
|---|--:|
| as it is | 13,051 after 30 s |
| a hold of 160 ms for every client beside a crowd, and ticks 20 ms apart | 12,913 after 26 s |
| … and a hold of 90 ms whenever patches fill the cores (`8380a038`; a quieter machine) | 14,989 after 22 s |
| … and 16 turns to load at the least, not 4 | 14,228 after 20 s |

None was near 0.1.0's 11 s, so none was kept.

**Our mistake** was to judge each part on a reduced crash and a busy machine, and to run the full crash only at the end. The reduced one had already gone back to 12.5 s, and we blamed missing huge pages.

## What to do next

On a quiet machine, find why waiting clients dial again, and why cores idle. Then take cost out of a delivery: exact counts (`f837a7f0`) gain 3 to 4%.
