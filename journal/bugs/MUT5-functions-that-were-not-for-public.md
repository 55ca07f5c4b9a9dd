# MUT5. Acting as the user waited for good in a hardened database

**Found by.** An independent tester of writes.

**How it showed.** After `ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC`, each operation as the user failed for want of a right to `levada.prepare`.

**Cause.** The backend calls many of Levada's functions, which relied on Postgres's default.

**Fix.** The installation grants `PUBLIC` the functions that have only their caller's rights, and the one that gives a stored statement. The schema's `USAGE` still guards them, and the ledger's stay revoked.

**Tests.** packages/server/test/role.test.ts.

**Cost.** None.
