# H121. A role or a tenant outlasted an ORM's transaction

**Found by.** An independent tester of the known limits.

**How it showed.** A mutator returned another tenant's rows, and saved an insert of a `READ ONLY` transaction.

**Cause.** The ORM's transactions are savepoints, whose settings Postgres keeps.

**Fix.** packages/server/src/settings.ts exchanges the settings whenever the next statement is another transaction's. Postgres cannot list an app's own settings, so their names are taken from the statements, their values, and the definitions of functions, policies and views.
A name that a statement computes is reported by Postgres: its expression is wrapped in one that notes the name and the earlier value.
A name that a function or a `DO` block computes, and that no definition spells, is missed: packages/server/test/h121.known.ts. Each statement of a `READ ONLY` transaction runs in a savepoint with that mode.

**Tests.** packages/server/test/settings.test.ts compares with a plain pool. It replaces a test that demanded the old behaviour.

**Cost.** A few more statements for each of an ORM's transactions. An app that relied on a setting's outlasting one must set it with `sql`.

**What failed.** The first version ran deferred triggers without the transaction's settings, which an existing test caught. `RESET ALL` was turned down, since it would also drop what the pool had set.

**Why some SQL must be read.** No view, function or message of Postgres lists an app's own settings. Only three things end one without its name:

- The end of the real transaction, or another connection. The write would no longer commit as one.
- A rollback to a savepoint, which undoes the transaction's work too. A function's `SET` clause restores only the names that it lists.
- `RESET ALL`, which has no `LOCAL` form. What the pool or the mutator had set would have to be put back by name, and what was missed would stay lost on the pooled connection.

Refusing each transaction that may reach a function which computes a name was turned down. It would refuse those whose policies spell the name, which work.

**Two histories.** Let `enter(key)` set `'app.' || key` to 7, and let the reader compute that name too.

1. The pool has set `app.who` on connecting. The transaction calls `enter(key)`, with the key `'other'` from a row.
2. The pool has set nothing. That row has `'who'`.

The handler sends the same statements, and every question that does not spell `app.who` gets the same answer. Afterwards the first must read 7, and the second nothing. `RESET ALL` breaks the first, and to leave it out breaks the second.
A `set_config` of our own, earlier in the search path, would hear the name. But not from a `RETURN` body, a function with its own path, or `EXECUTE 'SET …'`.
