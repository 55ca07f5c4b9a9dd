# MUT11. A write is saved without work that its mutator did not await (open)

**Found by.** An independent tester of mutators.

**How it showed.** A sale was saved, and the receipt that a timer inserted 100 ms later was not.

**Cause.** The commit waits for the mutator, and for the calls that have been made by then.

**Fix.** None can be exact. Take `void later().then(() => insert())` and `void later().then(() => log())`, where `later` takes any time. Up to that moment the two runs are alike in all that a library can see. The second must be saved, so it is committed at some moment, and a longer `later` has the first committed at the same one.

**What failed.** A trial waited, by `async_hooks`, for every timer and socket that the mutator had begun. It caught the timer. It missed an insert that waited for a loader which was begun elsewhere. And it held the transaction's locks for 5.0 s in a mutator that raced its work against a timeout of 5 s, for 3.0 s in one that sent analytics, and for good in one whose library began an interval.

**Tests.** `packages/server/test/mut11.known.ts`, which is expected to fail.

**Cost.** None.
