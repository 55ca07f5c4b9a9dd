# DEV21. Good edits were rejected as changed

**Found by.** Known from the last round, and shown by an independent tester of the TypeScript client.

**How it showed.** With one device, a condition on `updated_at` failed after an edit without a condition, or after an insert whose value a trigger had changed. A review added that a key in another spelling did the same.

**Cause.** Only conditional writes noted what triggers made of them, before deferred triggers had run, and they found their notes by the text of the key.

**Fix.** Every row write of a device leaves a trail, after its deferred triggers and under its stored key. An edit no longer passes one that waits for its file ([3120](../3120-a-condition-names-what-it-was-made-on.md)).

**Tests.** `TestATrailIncludesInsertsAndDeferredTriggers`, `TestTheNotesForConditionsAreBoundedAndCollected`, and `spec/conditions.txt`.

**Cost.** About 0.2 ms for each write to a table with triggers. What a trigger makes of a mutator is still a change.
