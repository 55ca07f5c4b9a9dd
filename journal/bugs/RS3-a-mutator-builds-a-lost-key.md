# RS3. A queued mutator built a lost key from its argument

**Found by.** The project's own review of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** A mutator was given 9 and paid the bill `B-9-9`. A restore had lost that bill, and a new one had its key.

**Cause.** A regression: while keys were parsed, this was refused. Now only a whole argument of up to 255 bytes is taken for a key.

**What failed.** Watching every new key that has the number among its digits stalled unrelated mutators ([FM1](FM1-a-small-number-was-near-thousands-of-keys.md)). Doing so only in the tables that the mutator had changed ended that stall, but still went by spelling, at a cost without bound. So it was taken out, and the bug is open.

**Tests.** `TestAQueuedMutatorReachesNoNewRowByAKeyOfSeveralNumbers`, which used to pass and is now expected to fail.
