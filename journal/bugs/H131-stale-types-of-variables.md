# H131: a trigger's variable keeps the type of a column that was widened

What is left is now a limit, since [Postgres alone does the same](../0927-forbidden-when-the-rule-is-unsure.md#what-postgres-does-too). The rest of this entry is from before that.

A PL/pgSQL trigger declares `n audit.n%TYPE`, and a migration widens that unsynced column. On a connection that ran the trigger before, a value that only fits the new type failed with SQLSTATE 22003, and its write was rejected.

**Found by.** The developer who fixed G100.

**Cause.** PL/pgSQL resolves `%TYPE` when it compiles a function, once for each session. The app's own pooled connections fail in the same way. Replacing the function makes every session compile it again, and `DISCARD PLANS` does not.

**Fix.** One query of the catalog finds the tables that any function names before a `%TYPE`, and sums up the versions of their columns. Only a migration changes that sum, so no client can have connections replaced by sending bad values.

- A node asks for it when it opens a connection, and after each rejection there. If it has changed, the node closes the connection and runs the attempt on a new one. It asks after every rejection, so that the question's time tells a stranger nothing.
- A backend borrows connections that the app may have used before, so `@levada/server` notes when it first saw the present sum. After a value has failed inside PL/pgSQL, it closes each connection that is older than that, and runs the mutator on the next.

**Tests.** `TestAWidenedColumnWidensATriggersVariable`, and "a widened column widens a trigger's variable on every connection, and a bad value then costs none".

**Cost.** A node has one more round trip for each new connection and each rejection. It takes 1 ms, or 200 ms with 2,000 functions of 5 KB that all use `%TYPE`. If the app uses `%TYPE`, the first such failure in a backend's process replaces its pool's connections, even without a migration.

**What is left.** An old type that rounds gives no error. After `numeric(5, 1)` has become `numeric(6, 2)`, the variable still has one decimal place, as on the app's own connections. `TestAColumnWithMoreDigitsGivesThemToATriggersVariable` shows it.
Asking in every write would find that, but each write would then search the source of every function. We did not build that.
A backend behind a pooler such as PgBouncer cannot close its session in Postgres, so its mutators are rejected as before.
