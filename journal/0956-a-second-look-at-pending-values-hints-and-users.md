# 956. A second look at pending values, hints, savepoints and the Go client's user

The designs of [910](0910-a-value-that-is-yet-to-be-made-is-undefined.md), [911](0911-an-orms-transaction-is-a-savepoint.md) and [912](0912-a-hint-only-narrows.md) were tried against a real node and Postgres, by someone who had not written them.
Each hole below first got a test that failed.

## An old app saved an outdated default

An open tab showed the constant or the NULL of its generated schema, and saved that value with the whole row. All five migrations that we tried lost Postgres's value in this way:
a changed default, an added one, a domain's, one that became computed, and a new trigger.

| option | verdict |
|---|---|
| Make every omitted column `undefined`, as in Go | It is sound even offline. But every app would have to check every `todo.done`, for ever. |
| Send the shown default with the insert | What is shown becomes true, but an old tab then overrides the new default in every insert. |
| Let the node say what each column's default is | Chosen. |

A table's note now has its defaults, and whether an insert fires a trigger. `levada generate` reads the same note. Three details mattered:

- **The table's shape holds only a hash of each default.** A shape is also read under the snapshot from before a migration, and `pg_get_expr` looks names up in the present catalog. After `DROP FUNCTION … CASCADE` we expect that it would fail,
  so the text is fetched once for each note, as an index's predicate is.
- **A new default makes a new schema, but no new revision of its table.** Clients keep their rows, and nothing is backfilled. The nodes rebuild that table's views, as for any migration. Before, `SET DEFAULT` cost them nothing. We did not measure this.
- **Our first version changed nothing for an open tab.** After a migration a client stays on its old schema for up to a minute, so the old schema now takes the new defaults at once.

If Postgres now computes a column for which the app's types promise a value, the row lacks that value and `status.outdated` is set. A guarded column's default is not sent, since it may be the hidden value.
A device that is offline during the migration still shows the old default. If it saves the whole row, the result is that of an insert made before the migration.

Two siblings turned up. A `jsonb` default went through JavaScript, so that `9007199254740993` was saved as `…992`, and `19.90` as `19.9`. Such a default is now `undefined`.
And a generated column kept its old value while a change of its source was pending. It is now absent in both clients.

## Hints: one closed bug was back, and two forgeries were left

The very example of [H109](bugs/H109-a-named-relation-was-saved-as-a-column.md), a whole row with a named count, was rejected again unless its query was declared.
Meanwhile a hint still removed a field that the mutator itself set, if the field was a column's SQL name or its value looked like a related row.

No rule on names or values can mend both. `tx.update("t", row)` and `tx.update("t", { ...row, n: 3 })` hand over equal objects if the client has guessed 3. The two differ only in what the mutator does.
So where the node does not vouch for a field, the handler asks the mutator. In one run, which is rolled back, the field is readable in the arguments but not enumerable, and no copy takes it along.
If that run makes the same operation without the field, the field was the client's. This replaces both guesses.

To commit that run would save a third one, but a mutator that stores its arguments as JSON would silently lose the field. So such a write takes three runs. A declared relation or a former column still takes one.
The backend no longer needs the node's lists, so either may be upgraded first: all eight mixtures of this build's and ee4c080f's client, node and backend saved a queued row with a named count and a dropped column.

## Savepoints

We ran 17 scripts of `BEGIN`, `COMMIT` and `ROLLBACK` on two connections, in a mutator and on a plain pool. Nine left the same rows, and seven were rejected whole. One was saved although plain Postgres refused it: `READ ONLY` is ignored, as it was before.

One of the nine showed a loss. While one transaction has failed and has yet to roll back, another's `BEGIN` or `SAVEPOINT` fails too. A mutator that caught both errors was saved without the innocent part.
A statement that fails now counts as having run, so that the rollback rejects the write.

## The Go client's user

If the first token failed, or took over 3 s, a write was stored as that of the storage's last user, and would later be sent as that user's. Now only `Options.User` or a token of this process names the writer.
The 3 s decide only how soon a write is refused. The cost is that a program which writes without a token must set `User`. A client that was given another `User` also loaded the last user's rows, and now starts empty.

## What we left alone

`withPartialUpserts` and `defineBackendMutators` change only types, and the second is optional. We found nothing simpler that keeps the types true.

`SET LOCAL` in an ORM's transaction outlasts that transaction. Its test compares a mutator with a nested transaction, where Postgres does the same. On a plain pool the setting would end, so there Levada is worse.
Postgres cannot list an app's own settings, such as `app.tenant`, so the handler cannot put them back.
The tests of migrations under a running mutator compare with `REPEATABLE READ`, and not with Postgres's default level.
