# H183. Deferred triggers lost the settings of the ORM's transaction

**How it showed.** An ORM's transaction set `app.user` locally, and inserted a row. A deferred audit trigger then saved an empty user, or failed on it and so rejected the write.

**Found by.** A tester of the fix of [H121](H121-a-local-setting-outlived-its-transaction.md).

**Cause.** That fix put settings back at the ORM's `COMMIT`, which is not sent. Deferred triggers run at the real commit, which comes later.
The tester also found that it undid a plain `SET` after a `SET LOCAL`, took some calls of `set_config` for local that were not, and could fail for lack of a right.

**Fix.** The fix of H121 is undone.

**What was not built.** Setting the values again before the real commit would need to know whether the mutator has changed them since, and would leave the other faults, which come from reading the statements' text.
`SET CONSTRAINTS ALL IMMEDIATE` at the ORM's `COMMIT` would also check the constraints that the rest of the mutator has deferred.

**Test.** packages/server/test/deferred-triggers.test.ts.

**Cost.** H121 is open in full, as in the last release.
