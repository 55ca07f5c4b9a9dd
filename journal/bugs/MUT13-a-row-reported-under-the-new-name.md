# MUT13. After a table's rename, the edit of a mutator's new row was rejected

**Found by.** An independent tester of writes.

**How it showed.** A backend that follows spec/backend.md by hand reported its row under the table's new name, and the queued edit got `missing_id`.

**Cause.** `levada.match_ids` knew only the device's name for the table.

**Fix.** The ticket has the present name too, and a row may be reported under either.

**Tests.** `TestABackendMayReportARowUnderItsTablesPresentName`.
