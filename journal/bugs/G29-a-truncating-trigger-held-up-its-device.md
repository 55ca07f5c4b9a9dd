# G29. A write whose trigger truncates a table of its rule held up its device

**How it showed.** An ordinary `AFTER INSERT` trigger truncated a table that the write's rule reads. The write was retried for 30 s, or for 10 minutes if no other write went through, and then rejected as `gave_up`. Its device's later writes waited meanwhile.

**Found by.** A tester of the fix of [W100](W100-a-trigger-lifted-the-ban.md). That fix did not cause it.

**Cause.** The rule's subquery is in the same statement as the change, so Postgres refuses the `TRUNCATE` with 55006, "object in use". Levada retried that code, since another session is usually the user of the object.

**Fix** (internal/write/outcome.go, and packages/server/src/failure.ts for mutators). An error from Postgres's routine `CheckTableNotInUse` concerns only the write's own session, so it rejects the write at once. Such a write still cannot be saved, and docs/limits.md says what to do.

**Test.** `TestAWriteWhoseTriggerTruncatesWhatItsRuleIsReadingIsRejectedAtOnce`, and packages/server/test/keyless.test.ts.

**Cost.** None.

**Later.** An independent tester of the project's records counted that rejection as a bug, since the write works in SQL. After that error the write now runs again with its rule in a statement before the change, whose `RETURNING` only makes sure that the written row has the values that were judged (internal/write/sqlgen/apart.go).
If a default or a trigger sets one of those values, the write is still rejected at once, as internal/write/known_triggers_test.go shows. The tests in internal/write/apart_test.go replace the Go test above. Such a write costs one more run.

**Defaults.** Those are now drawn before the rule is judged, as for [G301](G301-a-postgres-rule-has-writes-rejected.md), whose test and cost this shares. Generated columns, and those that a trigger sets, are foreseen as they are there.

**What stays open.** A value that differs in each run, such as a sequence's. It is known only inside the real statement, where to name the rule's table makes the `TRUNCATE` fail.
A function in the `RETURNING` could read that table unnamed. But a `BEFORE` trigger may have emptied it by then, and a ban that was truncated looks like none.
