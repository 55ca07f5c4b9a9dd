# FN8. The look at the commit missed bans

**Found by.** An independent tester of the fixes to mutators, and for the second case the author of [that look](../1521-reading-past-a-snapshot.md).

**How it showed.** A mutator committed after its user's ban if one of its statements ran `SET CONSTRAINTS ALL IMMEDIATE` twice. So did one that left a team which had been banned meanwhile.

**Cause.** The deferred trigger took its second run within a statement for the commit, and did not queue itself again. And it judges the latest rows together with the mutator's own changes.

**Fix.** The trigger also queues itself again if it is immediate, which a probe shows. `@levada/server` asks on a second connection again, which sees only what is committed. `levada.second_look` is back for that, and for released backends.

**Tests.** `TestABanThatIsANewRowStopsAMutatorUnlessThatMadeIt`, and "the ban of a team stops a mutator that then leaves it" in packages/server/test/sessions.test.ts.

**Cost.** One more row of an unlogged table for each such mutator, and [the second connection](FB5-bans-behind-a-pooler.md).

**What is left.** For backends that do not ask, the second case is open as [N11](N11-mutator-after-a-ban.md). By the code, so is the first if a deferred trigger of the app's runs `SET CONSTRAINTS ALL DEFERRED` just before the look.
