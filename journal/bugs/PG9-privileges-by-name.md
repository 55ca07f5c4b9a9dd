# PG9. With the documented role, a node never started for some partitioned tables

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** With six or eight partitions, each new epoch failed with "permission denied for schema pg_toast".

**Cause.** A query asked for privileges by a table's name. Under one plan Postgres asked that of every row of `pg_class`.

**Fix.** It asks by the OID.

**Tests.** `TestRelationsToLockAreFoundUnderAnyPlanByTheDocumentedRole`.

**Cost.** None that we know of.
