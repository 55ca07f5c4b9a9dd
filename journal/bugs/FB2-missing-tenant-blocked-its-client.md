# FB2. A statement that failed for its arguments blocked its client

**Found by.** An independent tester of the mutators' fixes.

**How it showed.** A statement worked for one tenant, and missed its table for a tenant that was gone. That write, and the client's later ones, were still pending after 45 s.

**Cause.** The fix of WR4 took any text that had once worked, and now missed a name, for broken by a migration. Such a write waits without end.

**Fix.** That guess is deleted. A write waits only if Postgres shows that the backend's schema no longer fits. For a missing table, only the tables and their keys are compared.

**Tests.** packages/server/test/retyped.test.ts.

**Cost.** SQL that names a dropped column which was not synced is rejected again, as it was before the fix of WR4. That is a known issue, with packages/server/test/wr4.known.ts.

**Turned down.** Asking whether the statement still parses. Under the search path of a missing tenant, it does not.
