# K8. Without the event trigger, the app's updates fail for a moment after it drops a key

**How it shows.** Postgres refuses to update a published table that has no replica identity. The table stays published until a tailer has noticed.

**Why it is open.** Without an event trigger nothing of Levada's runs in the migration's transaction. The only other way is `REPLICA IDENTITY FULL` on every synced table, which would
make every update of the app's log its whole old row. Tables without a primary key have that since [U11](U11-table-with-a-unique-key-stayed-hidden.md), and are no longer affected, unless they have a generated column on Postgres 18.

Postgres decides this in the app's own `UPDATE`, from the catalog as the migration left it, and that can be in the migration's own transaction. So no tailer can be in time, however often it looks. A publication without updates and deletes would not be refused, and would not sync them either.

## What was tried

**Found by.** A review of the project's own records against its promises.

No code of Levada's can run in time, so a fix must be something in the catalog beforehand that either keeps an identity when the key goes, or ends the table's membership with it. A table has only four kinds of identity,
and a membership can depend on another object only through a column list or a row filter. Each was tried by hand on Postgres 17:

| tried | result |
|---|---|
| the identity on a second unique index, of Levada's | Updates go on after `DROP CONSTRAINT`. But the index then refuses the duplicates that the app has just allowed, and dropping the key's column drops it too, after which updates fail as before. |
| a row filter that names the key's index, so that the membership depends on it | `DROP CONSTRAINT ... CASCADE` unpublishes the table, and updates go on. A plain `DROP CONSTRAINT` is refused, so the migration fails for good where an update failed for a moment. |
| a column list | It depends on columns and not on the key, and has the app's `DROP COLUMN` refused. |
| `REPLICA IDENTITY FULL` | Updates go on. Changing one integer in each of 1,000 rows with a text of 9.6 kB wrote 9.9 MB of WAL, and not 0.24 MB. |

So the earlier argument holds, and only the last is a fix. It is not made the default, for more than that cost. It changes a setting of every one of the app's tables, under an exclusive lock, for all other readers of the WAL too.
It sends every unsynced value with every update, which makes [U20](U20-one-long-row.md) far more likely. And on Postgres 18 it makes every update of a table with a generated column fail, which is this bug in a worse form.
An app can choose it for one table before such a migration, as [the guide](../../spec/postgres.md#without-the-event-trigger) says.
