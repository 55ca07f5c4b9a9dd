# H121. A role or a tenant outlasted an ORM's transaction

**Found by.** An independent tester of the known limits.

**How it showed.** A mutator returned another tenant's rows, and saved an insert of a `READ ONLY` transaction.

**Cause.** The ORM's transactions are savepoints, whose settings Postgres keeps.

**Fix.** packages/server/src/settings.ts exchanges the settings whenever the next statement is another transaction's. Postgres cannot list an app's own settings, so their names are taken from the statements, their values, and the definitions of functions, policies and views.
A name that is computed both where it is set and where it is read is missed. Each statement of a `READ ONLY` transaction runs in a savepoint with that mode.

**Tests.** packages/server/test/settings.test.ts compares with a plain pool. It replaces a test that demanded the old behaviour.

**Cost.** A few more statements for each of an ORM's transactions. An app that relied on a setting's outlasting one must set it with `sql`.

**What failed.** The first version ran deferred triggers without the transaction's settings, which an existing test caught. `RESET ALL` was turned down, since it would also drop what the pool had set.
