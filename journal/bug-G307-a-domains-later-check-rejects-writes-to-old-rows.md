# G307. A domain's later check has writes to old rows rejected (open)

**Found by.** A tester.

**How it shows.** A domain is given a `NOT VALID` check, which an old row fails. If a write rule with an `exists` reads that column, an update or a delete of the row is rejected as `constraint`, though it does not touch the column.

**Cause.** The last look at a rule rebuilds the noted values as a row of the table's type (`fromPacked`), which runs the domain's checks.

**Not tried.** Each noted text could be cast to its column's base type instead. That changes how every such rule compares its values, and a node's schema does not name every base type with its schema and modifiers.

**Test.** `TestARowThatFailsADomainsLaterCheckIsUpdated`, which is expected to fail.

**Seen with it,** once each, and with no test: some code goes by a type's name alone. An array of an app's enum called `jsonb` stops the first copy, and an enum or a composite type called `bpchar` has every write rejected.
