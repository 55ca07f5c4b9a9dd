# G48. An allowed user waited for the log to be told that a name is taken

**How it showed.** Under a rule that reads a default, a queue of 30 inserts that broke a unique constraint took 7.5 s, where it had taken 0.13 s.

**Found by.** A tester of the fixes of G41 to G45. The fix of G45 caused it.

**Cause.** Once an operation had failed before its rule could be tested, every rejection of the write waited for the log. That held also if the second run found the user allowed and told the real reason, where the wait hides nothing.

**Fix.** Of those rejections, only `forbidden` waits, and as before any that a migration could have caused.

**Test.** `TestAnAllowedUserIsToldOfAConstraintWithoutWaitingForTheLog`, which fails without the fix.

**Cost.** None. The tester's queue took 0.5 s on a busy machine.
