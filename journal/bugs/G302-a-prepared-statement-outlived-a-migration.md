# G302 and G305. A prepared statement outlived a migration of its table

**Found by.** A tester.

**How it showed.** A table's write rule had an `exists`, and a migration left the synced schema as it was: it retyped an unsynced column, or gave a column a domain. Every write to that table was then rejected as `bad_write`, for as long as the pooled connection lived (G302).
If the migration also dropped a column's former type, each write hung for 30 s and was given up (G305).

**Cause.** The last look at a rule builds rows with `ROW((NULL::t).*)::t`. Postgres expands that when the statement is prepared. It prepares a statement again when one of its tables is altered, but this one named the table only as a type.

**Fix.** The statement also names the table in a `regclass` constant, which Postgres counts. The write has locked that table before then, so its session has heard of the migration.

**Test.** `TestAMigrationThatKeepsTheSyncedSchemaRejectsNoWriteWithASubquery`.

**Cost.** That statement is now prepared again whenever the write's others are, as after an `ANALYZE`.
