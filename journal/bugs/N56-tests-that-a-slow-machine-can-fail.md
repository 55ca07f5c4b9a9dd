# N56. Tests that a slow machine can fail

**Found by.** An independent reader of the project's records.

**The follower's million rows.** Its wait of two minutes was there to end a hang, but bounded the whole commit, which takes 70 s under the race detector. Each piece now renews that wait. The test's assertions are unchanged.

**The rolling restart behind HAProxy** allows 1 s for a round of writes, and takes 0.24 to 0.46 s. We timed each round in two runs on a busy machine.

| round | ms |
|---|--:|
| the first, before any restart | 317 and 498 |
| later ones before any restart | 29 to 126 |
| during the drains | up to 113 |
| as the last node came back | 226 and 280 |

So the longest wait is the cluster's first writes, and no hand-over. We found no needless wait.

The bound is still 1 s, but a standstill of the test's own process now counts for only 100 ms of it. A goroutine that only sleeps tells of one. We froze processes once for 1.2 s amid the restarts:

| frozen | before | after |
|---|---|---|
| the test and its servers | failed 3 of 3 | passed 10 of 10 |
| only the servers | | failed 3 of 3, as it must |
| nothing, on crowded cores | | passed 20 of 20 |

That narrows chance, and does not end it. A machine that starves only the servers looks like a slow product. And a node refuses spare sockets for 2 s after a standstill, so with a freeze every 4.2 s a client can miss a whole drain.

**The lab's short runs.** Four of them ran on three cores of a busy machine, and none failed by chance. We did not look further.
