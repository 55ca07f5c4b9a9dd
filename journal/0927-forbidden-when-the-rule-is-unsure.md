# 927. `forbidden` when the rule's result is unsure

## A failed insert

A rejection may name a constraint only to a user whom the write rule lets in. Otherwise a duplicate key tells a stranger that a hidden row exists. If a `BEFORE` trigger sets a column that the rule reads, Postgres does not show the refused row, so the node runs the triggers on an empty stand-in for the table. Some triggers cannot run there. The node then named the constraint ([G194](bugs/G194-a-duplicate-tells-of-a-hidden-key.md)).

| option | result |
|---|---|
| Add a last trigger to the app's table, which reports the real row in a notice | It worked in SQL, also for partitions. But it locks the app's tables, gets into their dumps, and a trigger whose name sorts later defeats it. |
| Use a stand-in whenever the table has any `BEFORE` trigger | Not built. It needs no look at the trigger's source, but every error of a validating trigger would read `forbidden`. |
| Name the constraint only if the stand-in's row was seen to pass | Chosen. It inverts one test. |

The write is rejected either way. The cost is that an honest user of such a trigger reads `forbidden` in place of `constraint`.

Writing siblings of the bug found two more gaps. PL/pgSQL's `WHEN OTHERS` does not catch a failed `ASSERT`, so one in the stand-in was told as a constraint. And the search for triggers that set a column missed `"new".owner`, `label.NEW.owner` and comments inside the assignment. Both are mended. That search still reads source text, so it is the weak point that remains.

## A skipped insert

When a trigger skipped an insert, the node compared the row that had its key with the given values, and judged that row by the rule. A user could so test a guess at a hidden row ([G201](bugs/G201-a-skipped-insert-tests-a-guess.md)). Consulting the read rule had been tried, and made inserts wait for other tables.

Now such an insert is saved if a row has its key, as Postgres itself reports success. We meant to drop the judgement altogether, but a trigger that merges the insert into the stored row would then let a user change anybody's row. So a row that the trigger has changed must still pass the rule. A trigger that changes a hidden row only for some values therefore tells that much, as one that raises an error does.

Both changes together added 22 lines and deleted 10, without tests.

## What Postgres does too

Two more cases were run with and without Levada, and are limits. Row security saved each of 14 inserts whose own trigger lifted or updated a ban that had committed meanwhile. And after a column was widened, a trigger's `%TYPE` variable stored 1.20 for 1.23 on the app's own connection.
