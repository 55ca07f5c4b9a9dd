# FM1. A small number was near thousands of keys

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** After a restore, a queued `setQty({qty: 2})` took up to 83 s, once another table had got 30,000 random keys from a function.

**Cause.** A regression. Every new key with that number among its digits was traced before and after the mutator.

**Fix.** Near keys are sought only at the commit, and only in a table whose rows the mutator has changed or locked. Random keys are [not doubted at all](FM2-a-timestamp-trigger-made-keys-doubted.md).

**Tests.** `TestAQueuedMutatorSearchesNoKeysOfATableThatItLeavesAlone`.

**Cost.** A queued mutator that deletes from such a table waits while its keys are being read, since only the list then shows which row has gone.
