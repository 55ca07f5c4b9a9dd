# P62. On many cores, one user's wide queries took more memory than its bound

**How it showed.** One hello with 300 queries of 40,000 rows each took a node with 32 cores 1,044 to 1,514 MiB over its size at the start. On eight cores it took 437 to 643.
One user may have 512 MiB, and the check allows twice that for Go's collector. Honest users were not held up.

**Found by.** [The black-box check](../0800-runs-of-the-black-box-check.md), seed 271020.

**Cause.** There were two, and the collector's trace showed both.

- Every core read one of the user's ranges, and eight more were paused. So up to 460 MB were live, where the user's finished views had 128. Most of those views were refused as soon as they were ready, so 32 cores also made garbage as fast as they could.
- Package `cores` starts each collection itself, and had moved the runtime's own threshold out to 4.2 times the live heap. While every core was busy, its goroutine started them up to two seconds apart, and the heap reached 1,200 MB.
  Setting `GOMAXPROCS` turns that goroutine off, which is why the test of [S5](S5-unanswered-queries-escaped-the-budget.md) could not have shown this half.

**Fix.** While a user's views take over a quarter of their bound, which is `user_mib` by default, each of its accounts has only two cores for tasks that have outlasted a slice (`Queue.MuchMemory`). The oldest go first, so they end and are audited one after another.
And the runtime's threshold is now twice the live heap, or 256 MiB over it if that is more.

With 32 workers on five cores, and that goroutine left on, the attack took 1,160 and 1,219 MiB before, and 321 and 325 after. We had no 32 idle cores to repeat it on.

**Tests.** `TestAUserWhoRetainsMuchHasFewCoresForItsLongTasks` and `TestTheHeapAtMostDoublesHoweverLateGovernIs` fail without their halves of the fix. `TestAUserWhoRetainsMuchHasFewCoresForItsLargeRepairs` covers a user's further account, and `TestWorkersSleepWhileAUsersTasksAreThrottled` the workers.
`TestAUserTakesNoMoreMemoryOnManyCores` is S5's test with 32 workers. On two real cores it passes without the fix, so it is not what guards the bound. The attack stays in the check's scene `hostile`.

**Cost.** A user who holds that much has its costly queries computed two at a time, even on an idle node. A user who holds less still takes every idle core. We wrote here that nothing new is refused, which was wrong: see [G31](G31-tasks-that-took-no-memory-were-held-back.md), and for what the fix missed, [G30](G30-what-a-query-held-while-it-was-read.md).
In a burst of garbage, the runtime now begins a collection that could have waited for the burst's end, and has the workers help sooner. We did not measure what that costs.
