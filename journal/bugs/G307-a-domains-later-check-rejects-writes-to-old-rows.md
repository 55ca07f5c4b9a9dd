# G307. A domain's later check has writes to old rows rejected

**Found by.** A tester.

**How it shows.** A domain is given a `NOT VALID` check, which an old row fails. If a write rule with an `exists` reads that column, an update or a delete of the row is rejected as `constraint`, though it does not touch the column.

**Cause.** The last look at a rule rebuilds the noted values as a row of the table's type (`fromPacked`), which runs the domain's checks.

**Fix.** The last look casts a noted text, integer, `numeric`, `uuid` or boolean to its base type, and keeps the column's collation. The noted values are the very ones that were judged, so they need no rounding. It has no known cost.

**What is left.** Other types still go through the row. A node's schema does not name the Postgres schema of an enum or a composite type, and a `char(n)` needs its padding.
A date, a time or a float could be cast, but just after a migration has retyped its column, a cast to the former type could silently change the value that the rule judges.

**Tests.** `TestARowThatFailsADomainsLaterCheckIsUpdated`. `TestARowWhoseTimeFailsADomainsLaterCheckIsUpdated` shows what is left, and is expected to fail.

**Seen with it,** once each, and with no test: some code goes by a type's name alone. An array of an app's enum called `jsonb` stops the first copy, and an enum or a composite type called `bpchar` has every write rejected.

**Later.** `levada.read_as` reads a noted value as the column's base type, which it takes from the table and not from a name. So every type that a rule can compare is covered, and the test passes. The types with built-in names are a stated limit.
