# N35. Views that are far behind do not meet (partly open)

**Found by.** An independent reader of the project's records.

**How it showed.** On one simulated core, a client has 20 costly views of a table that changes ten times a second for a minute. No query was refused, since that test's `wait_s` is a minute.

| cores that the views need | the longest time without a patch |
|--:|--:|
| 2.4 | 5.0 s |
| 4.8 | 5.5 s |
| 12 | 17.3 s |
| 36 | the whole minute |

In the lab's `overload`, with 1,000 clients and under a hundredth of a core for each node, the nodes fell 5 and 12 s behind. All clients were current 5.2 s after it ended, and no answer was wrong.

**Causes.** A patch needs all of a client's views at one version.

- A view kept a replaced result for only a second, so views that were further apart had none in common.
- A repair is due when its commit arrived, but a patch only when it was queued. So the views went on twice more before the patch had its turn. The deadline was set in that turn, and so came late too.

**Fix.** Views that are behind already stop at round ticks. While a subscriber waits, a view now keeps its results at the latest tick of each roundness, which is log n results for n ticks. No view waits for another. The patch of a user who is far in debt is due when its oldest commit arrived; the debt keeps it behind other users' work.

| views | repairing all once | longest silence before, with `wait_s` 30 | after |
|--:|--:|--:|--:|
| 8 | 0.5 s | 6.4 s | 4.4 s |
| 20 | 1.2 s | 17.3 s | 5.1 s |
| 60 | 3.6 s | refused at 32 s | 11.4 s |
| 600 | 36 s | refused at 50 s | refused at 32 s |

Keeping the results alone gave 7.8 s for 20 views, and 15.8 s for 60.

**Cost.** Those few results, which no budget counts. While some view lags, dropping a result takes a look at each of its subscribers.

**What stays open.** `TestViewsThatAreOverASecondBehindStillMeet` allows 5 s for 20 views, and is still expected to fail. While their lag grows, views pass over the tick at which the earlier ones stopped, and first meet at the 32nd. Shorter strides would cost every overloaded node more repairs, so we did not try them.

**Tests.** `TestAClientWhoseViewsAreFarBehindMovesOnOrIsRefused` and `TestAViewKeepsAFewOldResultsWhileItsSubscriberIsPaused`. 1,200 new seeds of `TestRandomLags` passed, and read such a kept result 162 times.
