# FL1. A queued mutator reached a new row by a deferred foreign key

**Found by.** An independent tester of the fixes to restores.

**How it showed.** After a restore, a queued comment on a lost page was saved on the new page with that id. The foreign key was `INITIALLY DEFERRED`, as all of Django's are.

**Cause.** `levada.check_mutator` was queued before the key's check, so it ran before the page had been searched or locked.

**Fix.** If the mutator has doubted numbers, the trigger queues itself once more at the commit, behind all that waits.

**What stays open.** A check that a deferred trigger queues during the commit still runs later. Repeating the trigger until nothing else writes was not tried, since the marks of `levada.repeat_turn` do that too, and each would keep the other going.

**Tests.** `TestAQueuedMutatorReachesNoNewRowByADeferredForeignKey`. `TestAQueuedMutatorsDeferredTriggerReachesNoNewRowByADeferredForeignKey` is expected to fail.

**Cost.** Such a mutator fires one more trigger. A deferred key's search of a suspect's table now gets it refused, as an immediate key's does.
