# W21. Just after a column was widened, a write went by its old type

**Found by.** The review of b9051ec.

**How it showed.** A migration made `int4` into `int8` and `real` into `float8`, and the node had not heard yet. A write of 5,000,000,000 was rejected. A write of 0.123456789012 was reported saved, and Postgres had 0.12345679104328156.

**Cause.** The node spells values by its own schema, and a prepared statement keeps the types of its arguments. The node asked whether it was behind only after certain errors, and never after a success.

**Fix.** Before the operations on a table, `levada.enter` locks the table and compares its columns' types with those that the node knows. If they differ, the write waits and runs again.

**Test.** `TestAWriteWaitsForItsNodeToHearOfAnotherType`.

**Cost.** One more statement, with a few lookups in the catalog, for each run of operations on a table. It needs no further round trip. After a change of type, all writes to that table wait until their node has heard of it.

**A hole in that fix.** A column that became an array of a domain was not compared at all, so `real[]` made into an array of a domain over `float8` still rounded a write. Arrays are now compared by their elements' types, and the test has two such cases.
