# TE8. Queued inserts were rejected once their key's default had changed

**Found by.** An independent tester of clients and connectors.

**How it showed.** A migration wrapped a serial key's `nextval` in a function. A queued insert was rejected as `bad_write`, and the edit of its row as `missing_id`.

**Cause.** The node let an insert leave its id to Postgres only if the column's default named a sequence.

**Fix.** Any integer column of the key will do. If it has no default, a trigger makes the id, perhaps from a hidden row. Such an insert is saved only if its user may then read the row, since the outcome tells that id.

**Test.** `TestAQueuedInsertGetsItsIDHoweverPostgresNowMakesThat`.

**Cost.** One more statement for such an insert.

**What failed.** Nothing else was tried.
