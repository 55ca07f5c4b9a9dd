# A nameless constraint, and an id in quotes

## A stranger must not learn that a value is taken

After a failed insert, the node must decide whether to name the constraint. It runs the table's `BEFORE` triggers on a stand-in table, and tries to see the row on the real one too ([927](0927-forbidden-when-the-rule-is-unsure.md)). The real row counted if it could be seen.
But beside a `RULE` or an exclusion constraint, it can be seen only if its value is free. A trigger that spoils the row only on the real table then gave `constraint` for a taken value, and `forbidden` for a free one.

To distrust the stand-in told honest users `forbidden` for a double booking. So there is now a third answer:

| real row | stand-in's row | answer |
|---|---|---|
| seen to meet the rule | any | the constraint, by name |
| anything else | meets the rule | `constraint`, with no name, even if only the rule failed |
| anything else | fails the rule | `forbidden` |

A stranger's real row never meets the rule, so their answer depends on the stand-in alone, which has no rows.

A first version also hid the name of a `CHECK`, on every table with a `BEFORE` trigger: a row that fails one cannot be seen. Postgres tests `CHECK` and `NOT NULL` before it looks at other rows, so those are named again.
Updates are left as they were. Their user may write the row, and so may learn that a value is taken.

## A key that is no longer an integer

A migration can make a serial key a text with a default such as `007`. Queued inserts were rejected, because clients read a real id as an integer, and 7 may be another row.

We considered a flag in the hello, and a fourth element in the result. An id in quotes needs neither. An earlier client cannot parse it, so it has no id, and rejects only the writes that use it. For a new client it is JSON already: it replaces a number as it is, and loses its quotes inside a string.
Such a key may have 64 characters of ASCII, with no quote or backslash. It then needs no escapes at any depth of nesting.
