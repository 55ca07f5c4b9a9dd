# FN5. An honest user was told `forbidden`

**Found by.** An independent tester of the fixes to writes.

**How it showed.** A table had an exclusion constraint and a plain `updated_at` trigger. A double booking waited a second and was `forbidden`, if any transaction had locked the other row. So was a booking that ended before it began.

**Cause.** [N28's fix](N28-a-trigger-told-the-stand-in-from-its-table.md) believed only a row that it had made on the real table. That try fails for many reasons which say nothing about the user.

**Fix.** Where the real row cannot be seen, the stand-in counts again. The try waits for no lock on the rows that it sets aside.

**Tests.** `TestAUserWhoMeetsTheRuleLearnsWhatPostgresHasRefused`. `TestAPostgresRuleLetsNoWritePastItsWriteRule` expects `constraint` for an honest duplicate again.

**Cost.** N28 is open again for those cases. It needs a trigger that finds its table by `pg_typeof` or in C, while this bug needed only some trigger.
