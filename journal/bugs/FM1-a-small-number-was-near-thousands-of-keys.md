# FM1. A small number was near thousands of keys

**Found by.** An independent tester of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** After a restore, a queued `setQty({qty: 2})` took up to 83 s, once another table had got 30,000 random keys from a function.

**Cause.** A regression. Every new key with that number among its digits was traced before and after the mutator.

**Fix.** That matching of digits is deleted. Only whole arguments are taken for keys.

**Tests.** `TestAQueuedMutatorSearchesNoKeysOfATableThatItLeavesAlone`.

**Cost.** [RS3](RS3-a-mutator-builds-a-lost-key.md).
