# N3. The database's owner could no longer run pg_dump

**Found by.** The review of b9051ec.

**How it showed.** With the roles of the deployment guide, `pg_dump` as the database's owner worked until the first node started. Then it failed with "permission denied for schema levada".

**Cause.** Levada's role made the schema and granted nothing, and `pg_dump` locks and reads every table.

**Fix.** The installation lets `pg_database_owner` use the schema and read its tables and sequences, also those that are made later.

**Test.** `TestTheDatabasesOwnerCanReadAllThatADumpNeeds`.

**Cost.** The database's owner can now read the ledger, the records and the secret that signs client ids. It could already change every synced row.
