# G104. A delete that cascaded into a closed table was rejected

**How it showed.** A migration renamed a column that a child table's write rule reads. Until `levada apply` mended the rule, writes to the child waited, but a delete of a parent row was rejected for good as `forbidden`.

**Found by.** A tester of the core.

**Cause.** A write waited only for the tables that its operations name. A broken rule allows nothing, so the child was missing from the list of tables into which a delete may cascade.

**Fix.** The node does not know the foreign keys, so it gives Postgres a second list: the tables whose writes wait, because of a broken rule or because they have no key for now. A delete that can reach one of those is rolled back and tried again.
One that can also reach a table from which no client may delete is still rejected at once.

The same list closes a hole that the developer found on the way. Writes to a table wait while a broken rule reads it, since a delete might reset the renamed column. A cascade into that table did not wait, and now does.

**Test.** `TestADeleteThatCascadesIntoAClosedTableWaits`.

**Cost.** While some table is closed, a delete walks the foreign keys twice. A delete that waits is run in Postgres about every 2 s, and its device's later writes wait behind it. A delete with a rule of its own is not affected.
