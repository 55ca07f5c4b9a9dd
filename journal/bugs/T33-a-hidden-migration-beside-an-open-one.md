# T33. A migration that no trigger noted stalls all deliveries while another is open

This bug is open.

**How it shows.** On Postgres 17, one transaction makes an index of a table and stays open. Another renames a label of that table's enum under `event_triggers = off`. No commit of any table is delivered until the first ends, which breaks promise 7.

**Found by.** The developer who fixed [O22](O22-two-migrations-stopped-all-sync.md) and [O60](O60-a-trigger-and-a-tailer-waited-for-each-other.md), of which this is the rest.

**Cause.** The table's rows on the nodes may now be wrong, so the tailer must note the migration before it delivers more. The open migration holds the row of that note.

**Why it is open.** No further fix was built. To deliver without the note would serve wrong rows. The tailer needs a way to hide a table without that row, on which all tailers agree, and that changes what is installed in Postgres.

**Test.** `TestAHiddenMigrationBesideAnOpenOneHoldsUpNoOtherTable`, which is expected to fail.
