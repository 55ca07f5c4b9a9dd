# CON2. A read in a read-only transaction had good mutators rejected

**Found by.** An independent tester of connectors.

**How it showed.** Eight users sold from one stock, which the mutator read inside Drizzle's read-only transaction. 30 of 40 writes were rejected with SQLSTATE 25006.

**Cause.** After a conflict, a read locks its rows. Postgres refuses that in a read-only transaction, and the error passed for the mutator's own.

**Fix.** A read takes no lock there. If the same row changes again, the next run locks the table before the mutator begins, as for a role that may not lock rows.

**Tests.** packages/server/test/reads.test.ts.

**Cost.** Such a mutator takes three runs on a busy row, the last with its table locked.
