# FH3. Naming a trigger was refused, though no other row waited for it

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** A helper with a `SET LOCAL` deferred a trigger, inserted, and ran the trigger by name. Its second call threw, and the write was rejected.

**Cause.** TD4's fix counted everybody who had written the trigger's table as having rows that wait.

**Fix.** Only rows that were written while the trigger could be deferred count, and only until it has run.

**Test.** "a transaction may name a trigger that has run for all earlier rows" in packages/server/test/deferred-triggers.test.ts.

**Cost.** One more query for each `SET CONSTRAINTS`.
