# H131: a trigger's variable keeps the type of a column that was widened (open)

A PL/pgSQL trigger declares `n audit.n%TYPE`, and a migration widens that unsynced column. On a connection that ran the trigger before, a value that only fits the new type fails with SQLSTATE 22003, and its write is rejected.

**Found by.** The developer who fixed G100.

**Cause.** PL/pgSQL resolves `%TYPE` when it compiles a function, once for each session. The app's own pooled connections fail in the same way. Replacing the function makes every session compile it again.

**Why it is open.** No fix was built. G100's second run on a new connection would mend row operations if it covered class 22. But those errors depend on values, so a client could make the node open a connection for each write,
and the time of an operation that has yet to pass its rule could tell of hidden rows. `DISCARD PLANS` does not compile a function again, so mutators need another remedy.
A way that is left to try is to close the pool's connections after any migration, synced or not.

**Test.** `TestAWidenedColumnWidensATriggersVariable`.
