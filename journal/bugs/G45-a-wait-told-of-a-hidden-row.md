# G45. The time of a rejection told a stranger whether a hidden row exists

**How it showed.** A trigger looked a row up with `SELECT … INTO STRICT`. A stranger's insert was `forbidden` after 20 ms if that row existed, and after 125 ms if not.

**Found by.** A tester of the fixes of G1 to G7. The fix of G2 caused it.

**Cause.** The trigger's error made the node confirm that it had missed no migration, which waits for the log. The rule's own verdict did not.

**Fix.** Once an operation has failed before its rule could be tested, the write's rejection is confirmed whatever the error was.
To confirm none of a trigger's errors would need to know which those are, and an error's context does not say: the failure to bind a renamed label has one too.

**Test.** `TestAStrangersInsertWaitsForTheLogWhetherOrNotItsTriggerFindsARow`, which fails without the fix.

**Cost.** Each such `forbidden` takes up to a quarter of a second on a quiet database, and its client's later writes wait for it. In the tester's case both answers now take about 200 ms.
