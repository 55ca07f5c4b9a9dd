# W130. A value that did not fit its column told a stranger whether a hidden row has a key

**How it showed.** The rule for inserts read a column that an upsert left to its default. A stranger's upsert gave 1000 for a `numeric(3, 1)`. It was `forbidden` if a hidden row had its key, and `bad_write` if not.

**Found by.** The developer who fixed [G5](G5-a-given-value-was-judged-before-its-trigger.md), by a test that compares right and wrong guesses.

**Cause.** [The second run](K9-a-constraint-was-told-as-forbidden.md) of an unchecked insert builds its row in order to test the rule. That failed outside the function that swallows errors. With a stored row, the check never came so far.

**Fix.** `levada.with_defaults` returns only the columns that the rule needs, and casts each to its column's type itself. If that fails, the rule has not been shown to hold, and the answer is `forbidden`.

**Test.** `TestAStrangerWhoIsLeftToTriggersLearnsNothingOfAHiddenRow`, with the amount 1000.

**Cost.** If the rule reads the very value that does not fit, and a default too, anybody is told `forbidden` in place of `bad_write`. That is listed with [D6](D6-a-trigger-made-the-insert-allowed.md).
