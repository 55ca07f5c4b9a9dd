# R-OPS2. A write stored another label if a swap was undone while it ran

**Found by.** `TestANodeThatHasYetToHearOfAMigrationWritesNothingByItsNames`, which failed once on busy cores.

**How it showed.** Two labels were swapped, and swapped back. A write of `done` was saved as `open`.

**Cause.** The fix of [OPS2](OPS2-a-label-that-is-given-again.md) compared the labels only after Postgres had read the write's. The second migration committed in between, so the comparison passed.

**Fix.** They are compared before it too.

**What stays.** A swap and its undoing still pass if both commit between one write's two comparisons.

**Tests.** `TestAWriteKeepsItsLabelIfASwapIsUndoneWhileItWaits`.

**Cost.** One more statement, in the same round trip, for each enum of which a write gives a label.

**What failed.** The first test held the write up at its row's lock, and passed without the fix. It takes a wait after the label is read, as in a trigger.
