# CK8. `RESET ALL` ended the watch for lost ids

**Found by.** An independent tester of the fixes to restores, as a sibling of [FM5](FM5-a-resent-write-slipped-past-its-check.md).

**How it showed.** After a restore, a queued mutator that ran `RESET ALL` changed a new row that had a lost row's id, and was saved.

**Cause.** The ids to watch were only in the setting `levada.watch`.

**Fix.** A queued check carries them. It is queued before the app's deferred triggers, so each check now remembers by itself whether it has gone behind those.

**Tests.** `TestAQueuedMutatorThatResetsItsSettingsReachesNoNewRow`.

**Cost.** A watched mutator has one more check at its commit.
