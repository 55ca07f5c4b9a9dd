# T33. A migration that no trigger noted stalled all deliveries while another was open

**Found by.** The developer who fixed [O22](O22-two-migrations-stopped-all-sync.md) and [O60](O60-a-trigger-and-a-tailer-waited-for-each-other.md).

**How it showed.** On Postgres 17, one transaction made an index of a table and stayed open. Another renamed a label of that table's enum under `event_triggers = off`. No commit of any table was delivered until the first ended.

**Cause.** The table's rows on the nodes may be wrong, so the tailer had to note the migration before it delivered more. The open migration held the row of that note.

**Fix.** The tailer records in `levada.late` that the present note is wrong from the last commit vouched for. Every tailer hides the table from that commit until its next note, and delivers the other tables meanwhile.

**Tests.** `TestAHiddenMigrationBesideAnOpenOneHoldsUpNoOtherTable`, with two tailers and a restart.

**Cost.** The whole table is backfilled afterwards, and not only the column that changed.
