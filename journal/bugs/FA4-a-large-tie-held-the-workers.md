# FA4. Texts with a long common start held every worker

**Found by.** An independent tester of the fix of [ST2](ST2-sort-keys-of-long-texts.md), which caused it.

**How it showed.** One user had 5,000 titles that shared their first 4,320 bytes, and opened eight lists of them. Another user's view was 23 to 51 s late.

**Cause.** A scan sorted all the rows whose cut keys tie inside one call, which neither counted as work nor paused. Each comparison collated the common start again.

**Fix.** That sorting is charged to its task, and pauses as any other work of a view does. A comparison passes over the bytes that two texts share.

**Test.** `TestRowsWhoseKeysAreCutComeInTheirExactOrder` counts the pauses.

**Cost.** Whoever reads such a tie still pays for all of its rows at each refill.
