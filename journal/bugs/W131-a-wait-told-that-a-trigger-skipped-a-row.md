# W131. The time of a rejection told a stranger whether a trigger had skipped its row

**How it showed.** A stranger's unchecked insert ran once and was `forbidden` at once if a trigger skipped it. Otherwise it ran twice and waited for the log. A trigger that skips duplicates so told whether a hidden row exists.

**Found by.** The developer who fixed [G5](G5-a-given-value-was-judged-before-its-trigger.md), by a test that compares right and wrong guesses.

**Cause.** A skipped row is refused by a statement of its own, after which the node no longer knew that the operation had been unchecked.

**Fix.** That statement gives the verdict `blind`, which is `forbidden` after a second run and the wait, as in [G46](G46-an-upserts-wait-told-of-a-hidden-row.md).

**Test.** `TestAStrangerWhoIsLeftToTriggersLearnsNothingOfAHiddenRow`, with the name "skip".

**Cost.** Such a rejection takes up to a quarter of a second longer.
