# The four violations

One overloaded run of Quaydesk at `35c3477` had ended with "4 violations", and only that line was kept. A wrong answer was not
ruled out, which made it the most urgent thing that we knew of.

## Making it happen again

The same command with twelve cores and nothing else in the way did not overload the node. So its three cores were shared with
busy loops, as the first run's had been with another guest. Then smaller nodes were starved, to compare every state with SQL.
The machine was shared throughout. The starved runs at scale 1 were of `35c3477`, and the rest of the same engine a little later.

| | commit p99 | states compared with SQL | violations | of promise 12 |
|---|--:|--:|--:|--:|
| scale 1, 6,667 clients, not starved; two loops, 1,803 moves of a group | 0.8 s | 3,000 | 0 | |
| … three busy loops | 60 s | 2,000 | 43 | 43 |
| … one busy loop, 50 full clients as in the first run | 60 s | 500 | 9 | 9 |
| scale 0.02, 2,500 clients, half a core | 80 s | all 3,854 | 1,427 | 1,427 |
| scale 0.02, 2,000 clients, 0.6 of a core | 60 s | all 2,828 | 573 | 573 |
| scale 0.002, built to keep moving groups among five loops; 1,379 moves | 0.2 s | 10,000 | 0 | |

**Every violation was a closed query that was dropped late. No row, patch or write was wrong.** A pane closes its queries together,
so they come in bunches, and the pane of a ticket has four. The first run's report is gone, so this
is strong evidence and no proof. The node heard a `close` only after all the events queued before it, which `0bb5b49` mended.

A wrong guess: that moving groups between loops was to blame, as the newest code on that path. None of the starved nodes even
started a second loop.

## Why it stayed unknown

The verdict gave a count, and the script that made the run printed only the verdict. Both now name each broken promise, also
for those that the load's own clients see (`634bd69`).
