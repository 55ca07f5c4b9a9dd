# G5. A given value was judged before its trigger had changed it, or its column had rounded it

**How it showed.** A rule compared `email` with a claim, and a trigger stored `lower(email)`. A write that gave capitals was `forbidden`. So was 10.04 in a `numeric(3, 1)` under the rule "at most 10".
And an update that only its trigger made allowed was told `forbidden` for a broken constraint.

**Found by.** The developer who made [the first part of this fix](G5-a-rule-that-a-trigger-makes-hold.md).

**Cause.** The first check judged the values as they were given, and its "no" was final.

**Fix.**

- The check judges a number, a time, an array, a `varchar` that ends in a space, or a value of an unknown type as its column would store it (`levada.rounded`).
- If the rule fails, and a `BEFORE` trigger may set a column that the rule reads, the operation is left unchecked, as one that lacks the column is. Its row is then judged as it is stored.
- `levada.trigger_sets` says no for a trigger in PL/pgSQL whose source neither assigns to that column of `NEW` nor returns another row. So a table whose triggers only stamp a time or count in a parent refuses a stranger as before, at once and ahead of its constraints.
- An unchecked update that fails gets [a stand-in](D6-a-trigger-made-the-insert-allowed.md), which holds a copy of the stored row. If the rule holds for what the triggers make of that, the failure is told as it is.

An upsert that a hidden row refuses must take as long as one that is left unchecked ([G46](G46-an-upserts-wait-told-of-a-hidden-row.md)). Only Postgres knows whether it would have been, so its check said so, by the verdict `blind`.
That still leaked, and [G120](G120-a-sequence-told-of-an-upserts-hidden-row.md) replaced it.

**Tests.** `TestAGivenValueIsJudgedAsItsTriggerLeavesIt` and `TestARowIsJudgedAsItIsStored` fail without the fix. `TestAStrangerWhoIsLeftToTriggersLearnsNothingOfAHiddenRow` compares the outcome, the runs and the wait for right and wrong guesses.
`TestOnlyATriggerThatAssignsToAColumnIsTakenToSetIt` has the forms of an assignment.

**Cost.** On a table with such a trigger, or with a `BEFORE` trigger in another language, a forbidden write runs twice with its triggers and its unique checks, makes a stand-in, and waits up to a quarter of a second for the log.
A stranger could already make those triggers run, by leaving the column out. Each value that is rounded costs one call of a function.

**What is not exact.** The source is matched by patterns, which a comment in the middle of an assignment's target defeats.

**What failed.** At first `levada.rounded` spoilt a value of a composite type, since `INTO` fills such a variable field by field. `TestRoundingChangesOnlyWhatAColumnWould` guards that.
