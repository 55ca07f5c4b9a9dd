# N35. Views that are far behind do not meet (open)

**Found by.** An independent reader of the project's records.

**How it shows.** On one simulated core, a client has 20 costly views of a table that changes ten times a second for a minute. No query was refused.

| cores that the views need | the longest time without a patch |
|--:|--:|
| 2.4 | 5.0 s |
| 4.8 | 5.5 s |
| 12 | 17.3 s |
| 36 | the whole minute |

In the lab's `overload`, with 1,000 clients and under a hundredth of a core for each node, the nodes fell 5 and 12 s behind. All clients were current 5.2 s after it ended, and no answer was wrong.

**Cause.** A patch needs all of a client's views at one version. A view keeps a replaced result for only a second, so views that are further apart have none in common.

**Why it is open.** We built no fix. Keeping results longer costs memory just when the node is overloaded, and making a view wait for another would let one user hold up a view that others share.

**Test.** `TestViewsThatAreOverASecondBehindStillMeet`, which is expected to fail.
