# TQ3. With polling, a new partition lacks a replica identity (open)

**Found by.** An independent tester of operations.

**How it shows.** A partitioned table's key is a `UNIQUE` constraint. After a new partition, Postgres refuses the app's updates for about 0.3 s, or for as long as no tailer runs.

**Cause.** A partition is published with its table, but inherits no replica identity. Only an event trigger can give it one in time. On Postgres 18, a new generated column likewise bars the identity `FULL`.

**Why it is open.** Without event triggers, nothing of Levada's runs in the migration. Two fixes were weighed, and not built. To refuse such tables would stop installations that work.
To publish each partition by name would break `SET UNLOGGED`, and leave a detached partition published ([1301](../1301-telling-upkeep-from-a-rewrite.md)).

**Test.** `TestAPolledTableWithoutAPrimaryKeyTakesUpdatesAfterANewPartition`, which is expected to fail.
