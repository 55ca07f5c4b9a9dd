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

So the longest wait is the cluster's first writes, and no hand-over. We found no needless wait, and left the test as it is. A machine that stands still for a second can still fail it.

**The lab's short runs.** Four of them ran on three cores of a busy machine, and none failed by chance. We did not look further.
