# TS3. A restore on a new server lost the schema's grants

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a whole dump was restored on a new server, and `levada resume` and `levada setup` had succeeded, every mutator waited and the owner's `pg_dump` failed.

**Cause.** `pg_restore` sends an object's grants as one command. The new server lacked the role `levada_relay`, so all grants of the schema were lost, and so were the revokes of two functions. Only an upgrade repeated any of those.

**Fix** (internal/pg/upstream/grants.go). `levada resume` gives the schema to the database's owner and to each role that may run `levada.claim`, lets the owner read its tables, and repeats the revokes. It changes only what is missing.
If the backend's own role was missing during the restore, nothing says which role that was, and `levada doctor` names the grant.

**Test.** `TestResumeMendsTheGrantsThatAMissingRoleHasLost`.

**Cost.** None.
