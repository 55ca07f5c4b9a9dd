# 1860. Judging the mends of chance failures

**Problem.** Several tests were changed so that they force an order which they had hoped for, or because their bug was fixed. Such a change can make a test weaker, and its author is the last to see that.

**Method.** Independent testers read each change. Only the second row was also tried with a planted bug.

| change | verdict |
|---|---|
| [CI10](bugs/CI10-a-test-waited-for-a-tailer-that-no-longer-waits.md) to [CI13](bugs/CI13-a-standby-invalidated-its-copy-of-the-slot.md), [CI20](bugs/CI20-a-test-promoted-a-standby-that-was-behind.md), CI40 | As strict as before. |
| The test of an awaited standby, after the fix of SK6 | Weaker, though the test itself was unchanged: the fix let it pass with its guard broken. Mended as [FX4](bugs/FX4-a-test-that-the-rows-age-satisfied.md). |
| The known tests of FO7 and RF2 | They cover other cases now, which fit their fixes. |
| The client's tests of logout, tabs and Svelte | As strict as before. |
| React's test of a transition | Weaker: it checked a wrapper's `close`, and not the connection. Once mended, it was judged again, and looked only one tick into the transition. It now waits 500 ms, as the former test did. |

**What we learned.** A fixed seed does not make a test repeatable if a node's timing decides its later steps. The 15 seeds of `faulty-disk.test.ts` had passed many runs of CI, and thousands of runs then showed two bugs,
[CI30](bugs/CI30-a-write-waited-for-a-queue-that-no-tab-sent.md) in one run of 450 and [CI31](bugs/CI31-a-tab-led-without-its-lock.md) in one of about 3,000. The other such tests were repeated 2 to 406 times each, with no failure, which does not rule out so rare a one.
