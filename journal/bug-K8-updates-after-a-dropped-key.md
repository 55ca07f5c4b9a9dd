# K8. Without the event trigger, the app's updates fail for a moment after it drops a key

**How it shows.** Postgres refuses to update a published table that has no replica identity. The table stays published until a tailer has noticed.

**Why it is open.** Without an event trigger nothing of Levada's runs in the migration's transaction. The only other way is `REPLICA IDENTITY FULL` on every synced table, which would
make every update of the app's log its whole old row. Tables without a primary key have that since [U11](bug-U11-table-with-a-unique-key-stayed-hidden.md), and are no longer affected, unless they have a generated column on Postgres 18.

Postgres decides this in the app's own `UPDATE`, from the catalog as the migration left it, and that can be in the migration's own transaction. So no tailer can be in time, however often it looks. A publication without updates and deletes would not be refused, and would not sync them either.
