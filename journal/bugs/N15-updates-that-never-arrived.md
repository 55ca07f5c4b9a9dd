# N15. Updates that the lab counted as never having arrived

**Found by.** The lab, in [1292](../1292-the-target-once-more.md) and in two runs of slow builds. Nobody had traced them.

**What we tried,** on three cores of a busy machine:

| run | never arrived | longest wait | violations |
|---|--:|--:|--:|
| Tallyboard, 1,000 clients; two rolling restarts and `cut-from-log` | 0 | 2.6 s | 0 |
| Quaydesk, 400 clients, 5% churn; `kill-node`, `cut-from-log`, a rolling restart | 0 | 2.3 s | 0 |
| Tallyboard, 1,000 clients; `overload` | 17 | 26 s | 0 |

**Cause of the 17.** They were late, and not lost. The lab replaces clients all the time, and counts an update that is 5 s overdue when its client is stopped (lab/load/audit.go).
Had the client been past that commit without the change, or stayed to the end without it, that would have been a violation. The earlier runs had none either, and the one with 14 had waits of 10.9 s. So we take them for the same.

**Not reproduced.** The wait of 20 s in a rolling restart, and the four clients that stayed on a node that was cut off. We did not repeat the runs with a race build.

**Fix.** None in the product. The lab's page now says what it counts. The delays themselves are K7, P51 and N35.
