# D6. An insert that a trigger made allowed was told `forbidden` for a constraint

What is left is now a limit, and an ordinary test shows what happens. The rest of this entry is from before that.

This is mended for ordinary triggers, and open for some unusual cases.

**How it showed.** A `BEFORE INSERT` trigger put a post in the user's room, which the rule read. A post that repeated a unique value was told `forbidden`. So it was if the client could have given the room, but left it to the trigger.

**Found by.** [The comparison of each promise with its first wording](D1-D7-exceptions-that-were-bugs.md).

**Cause.** A constraint may be named only to a user whom the rule lets in, and Postgres does not show what a trigger made of a row that it refused.

**Fix** (`levada.with_triggers`). The [second run](K9-a-constraint-was-told-as-forbidden.md) of such a write makes a stand-in for the table: a temporary one with the same columns, defaults and `BEFORE INSERT` triggers, and no constraints.
It inserts the row there, and rolls all of that back. If the rule holds for the row that came out, the real insert's failure is told as it is. The stand-in decides only what is told, never what is saved.

**Test.** `TestAnInsertThatATriggerMakesAllowedIsToldOfItsConstraint` breaks a key, a check, a foreign key and a `NOT NULL`. With a hidden or a missing topic, each stays `forbidden`.

**Cost.** A rejected insert of this kind runs the table's triggers three times, and leaves dead rows in the catalog for autovacuum. The app's event triggers see the temporary table. One that the rule itself refuses does the same, or its time would tell a stranger
about the constraint. Only the operation that failed gets a stand-in, so a long write makes one. PL/pgSQL keeps a compiled function for each trigger until its connection ends, so a connection is replaced after 64 second runs.

**Narrowed later.** A trigger that reads `TG_TABLE_NAME` got no stand-in, since a temporary table with the real one's name would hide that from any function that sets its own search path. Nor did a role that lacks `TEMPORARY`.
In both cases the stand-in now has the table's name, in a schema that is made for it and is in no path. That needs `CREATE` on the database, which docs/deploying.md grants. The app's event triggers see that schema, and it is rolled back with the rest.
`TestAnInsertThatATriggerAllowsByItsTablesNameIsToldOfItsConstraint` and `TestARoleThatMayMakeNoTemporaryTableGetsAStandIn` fail without it. [Updates](G5-a-given-value-was-judged-before-its-trigger.md) now get a stand-in too.

**What is left.** A stand-in that behaved otherwise than its table could name a constraint to a stranger. So there is none, and the answer stays `forbidden`,

- if the source of one of the triggers mentions `TG_TABLE_SCHEMA` or `TG_RELID`, which no other table can share;
- if a trigger is on a partition alone or asks for a partition's name, or if an update might move its row into a partition that has a `BEFORE INSERT` trigger, since the stand-in has no partitions;
- if making or filling the stand-in fails, as when the trigger passes `NEW` to a function that takes the real table's type;
- if a given value that the rule reads does not fit its column ([W130](W130-a-value-that-did-not-fit-told-of-a-hidden-row.md)).

`TestAnInsertThatATriggerAllowsByItsTablesIDIsToldOfItsConstraint` shows the first.

**What was rejected.** `ON CONFLICT DO UPDATE` shows the real trigger's row as `excluded`, but only for a unique constraint. The detail of a failed check prints the row, but cuts values short and does not quote them.
Telling every failed check would leak: a trigger that copies a parent's room fails `NOT NULL` exactly when the hidden parent is missing.
