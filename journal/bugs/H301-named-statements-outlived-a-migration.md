# H301. A mutator's named statement was rejected after a migration

**How it showed.** A mutator used Drizzle's `.prepare("name")`. After a column that it returned was widened, every such write was rejected with SQLSTATE 0A000, for as long as the pooled connection lived.

**Found by.** A tester of the clients.

**Cause.** The statement stayed on the connection, and Postgres refuses a prepared statement whose result has changed. The handler took that for the write's fault, and kept the connection.

**Fix** (packages/server/src/transaction.ts). The name is not sent, so nothing stays on the connection.

**Test.** packages/server/test/named-statements.test.ts.

**Cost.** Postgres parses and plans such a statement each time. A statement that a mutator makes with SQL's own `PREPARE` is still the app's to look after.
