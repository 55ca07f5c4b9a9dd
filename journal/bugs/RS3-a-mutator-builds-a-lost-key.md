# RS3. A queued mutator built a lost key from its argument

**Found by.** The project's own review of [the list of computed keys](../1500-a-backup-lists-its-computed-keys.md).

**How it showed.** A mutator was given 9 and paid the bill `B-9-9`. A restore had lost that bill, and a new one had its key.

**Cause.** A regression: while keys were parsed, this was refused. Then only a whole argument of up to 255 bytes was taken for a key.

**What failed.** Watching every new key that has the number among its digits stalled unrelated mutators ([FM1](FM1-a-small-number-was-near-thousands-of-keys.md)). Doing so only in the tables that the mutator had changed ended that stall, but still went by spelling, at a cost without bound. So it was taken out.

**Fix** (`levada.with_built_keys`). The column's own default is run with the argument in place of `nextval`, and that one key is watched. See [1580](../1580-a-default-says-which-key-a-number-means.md).

**Tests.** `TestAQueuedMutatorReachesNoNewRowByAKeyOfSeveralNumbers` and `TestAQueuedMutatorReachesOnlyTheBackupsRowsByAKeyThatItBuilds`, which fail without the fix. `TestAQueuedMutatorMayHaveTheNumberOfARowThatItNamesOtherwise` guards ordinary use.

**Cost.** As with a plain id, a mutator is refused if an amount happens to be the number of a new row that it changes without naming it.

**What is left.** The default may count inside a function, or have a date that has since changed. The argument may be more than the number. The mutator may only read the row, or the row may be inserted while it runs.
`TestAQueuedMutatorUsesNoNewRowByAnyKeyThatItBuilds` shows two of these, and is expected to fail. Postgres does not show by which value a row was found, so `pay(9)` and "pay the latest bill of customer 9" leave the same traces. Refusing all of the first kind refuses the second.

[FR5](FR5-a-keys-number-passed-for-another-name.md) adds more cases to that test. Long keys go unseen even if they are passed whole: over 255 bytes among a mutator's arguments, and over 600 characters in any write, since the list keeps only that many. `TestAQueuedWriteReachesNoNewRowByALongKey` shows that, and is expected to fail. No fix for long keys was tried.
