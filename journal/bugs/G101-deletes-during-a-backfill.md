# G101. A backfill rejected every delete

**How it showed.** After a migration such as `alter n type bigint`, every delete from that table was rejected for good as `forbidden` until the backfill ended. So was every delete that cascades into it.
Only tables with a `write` rule and no `delete` rule of their own were hit, which is the usual form.

**Found by.** A tester of the core, whose recording checker met it in two random runs with migrations.

**Cause.** Such a delete is checked against a list of the tables into which it may cascade, and its own table is the first step. During a backfill a name has two tables: the served one, and a hidden one that is being filled.
Writes go by the hidden one, so only that has rules. The list left out hidden tables, and so had neither.

**Fix.** The list has the table that each name stands for in the writer's schema, hidden or not.

**Test.** `TestABackfillRejectsNoDelete`.

**Cost.** None.
