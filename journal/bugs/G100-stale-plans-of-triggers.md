# G100: a trigger's stale plan rejected valid writes

After a migration that left the synced schema as it was, but retyped something that a PL/pgSQL trigger reads, every write to that table was rejected with SQLSTATE 42804.
Examples are a column of an unsynced table, an excluded column, and a change from a domain to its base type. The same statement succeeded in a new session.

**Found by.** A tester of the core. The developer who fixed it found that mutators had the same fault.

**Cause.** PL/pgSQL keeps its plans, with the types of their variables, for the life of a session. The node replaced a pooled connection only when the synced schema changed,
and took any error of class 42 as final. A backend's pool never replaced one.

**Fix.** When a row operation fails inside a function with an error of class 0A, 42 or XX, which the function did not raise itself and which is no want of a privilege,
the node closes that connection and runs the attempt once more on a new one. Only that second result counts.
A backend cannot ask its pool for a new connection. So after a 42804 inside a function, `@levada/server` runs the mutator once more, in a transaction that begins with `DISCARD PLANS`.

**Tests.** `TestAMigrationThatRetypesWhatATriggerReadsRejectsNoWrite`, and "a migration that retypes what a trigger reads rejects no mutator".

**Cost.** While a trigger is really broken, each write that meets it runs twice, and a row operation also costs a new connection.

**What was left,** and has since been narrowed, is [H131](H131-stale-types-of-variables.md). A variable that is declared with `%TYPE` keeps its old type in an old session, as it does in the app's own. After its column is widened, a value that only fits the new type still fails there, in class 22.
That class is not tried again, since any client could then make the node open a connection for each write.
A backend's session also keeps a variable's type that was dropped and made again; `DISCARD PLANS` does not compile a function anew.
