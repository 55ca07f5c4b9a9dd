# FL1. A queued mutator reached a new row by a deferred foreign key

**Found by.** An independent tester of the fixes to restores.

**How it showed.** After a restore, a queued comment on a lost page was saved on the new page with that id. The foreign key was `INITIALLY DEFERRED`, as all of Django's are.

**Cause.** `levada.check_mutator` was queued before the key's check, so it ran before the page had been searched or locked.

**Fix.** If the mutator has doubted numbers, the trigger queues itself once more at the commit, behind all that waits.

A deferred trigger can queue further checks during the commit. So the trigger goes round again until no row of the app's was written in between.
Levada's own tables do not count, so it and the marks of `levada.repeat_turn` cannot keep each other going.

**Tests.** `TestAQueuedMutatorReachesNoNewRowByADeferredForeignKey` and `TestAQueuedMutatorsDeferredTriggerReachesNoNewRowByADeferredForeignKey`.

**Cost.** Such a mutator fires one more trigger, and reads `pg_locks`, for each round. A deferred key's search of a suspect's table now gets it refused, as an immediate key's does. With `track_counts` off there is only one round.
