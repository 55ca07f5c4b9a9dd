# RVB8. Writes to a passed name were rejected while their table was backfilled

**Found by.** An independent tester of the rules for names.

**How it showed.** Without event triggers, or with a new type of key, 26 of 503 writes got `bad_write` during the manual's swap.

**Cause.** Writes go by the hidden table during a backfill, and only the served one said which names wait.

**Fix.** The hidden table says so too.

**Tests.** `TestAWriteToAPassedNameWaitsAlsoWhileItsTableIsBackfilled`, `TestNoNameReachesAnotherOwnerWithoutTheOperatorsWord`.
