# C11. After unreadable rows, the app stayed empty

**Found by.** The review of b9051ec.

**How it showed.** A stored record of rows was cut short. After a reload the node sent the rows again, but the query stayed empty and `partial`.

**Cause.** One `try` stood around all the changes of an exchange, so the old record's exception skipped the reset that followed it.

**Fix.** Each change has its own, and a later change with all the rows mends the replica.

**Test.** packages/client/test/reload.test.ts.

**Cost.** None that we know of.
