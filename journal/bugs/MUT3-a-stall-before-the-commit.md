# MUT3. A mutator was saved seconds after a ban, and held up others meanwhile

**Found by.** An independent tester of writes.

**How it showed.** The backend's link stalled for 6 s before the `COMMIT`. A ban committed at once, and the write was saved after it. In a like stall, another team's row write waited 12 s (MUT9).

**Cause.** The rules' last look was a message of its own. It also takes the one turn for which all writes wait that may take away a right.

**Fix.** The look and the `COMMIT` are one message, also in a shared transaction. See [3202](../3202-the-last-look-and-the-commit.md).

**Tests.** packages/server/test/revocations.test.ts.

**Cost.** None: the result's report takes the round trip that the look had.
