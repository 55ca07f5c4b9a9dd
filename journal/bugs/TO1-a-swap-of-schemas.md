# TO1. With polling, a swap of schemas showed a state that never was

**Found by.** An independent tester of the operator's tools.

**How it showed.** One transaction swapped two schemas and updated a row. For a quarter of a second, a client showed that row beside the old schema's table.

**Cause.** The stamp that a tailer compares before each delivery left out `pg_namespace`.

**Fix.** The stamp has the rows of the synced tables' schemas.

**Tests.** `TestASwapOfSchemasIsNotedBeforeItsCommitIsVouchedFor`.

**Cost.** One more lookup for each synced relation before a delivery. We did not measure it.
