# U12. On Postgres 18, a generated column and REPLICA IDENTITY FULL broke the app's updates

**Found by.** The review of b9051ec.

**How it showed.** After a migration that brought the two together in a synced table, Postgres refused every update and delete of it.

**Cause.** That was checked only before a table was published.

**Fix.** It is part of a table's shape. The event trigger unpublishes the table in the migration's own transaction, as for a lost key. The log gives the remedy, after which the table is backfilled.

**Test.** `TestAGeneratedColumnLeavesUpdatesWorkingOnPostgres18`, `TestATableWhoseUpdatesPostgresWouldRefuseIsHiddenUntilItIsMended`.

**Cost.** If the app set `FULL`, the table is hidden until its identity is changed. Levada replaces an identity that it set itself ([U11](U11-table-with-a-unique-key-stayed-hidden.md)). Without the event trigger, its updates fail until a tailer has noticed.
