# 910. A value that Postgres has yet to make is undefined

Replaced by [2131](2131-a-pending-row-shows-only-what-was-given.md), as to constant defaults.

## The problem

A client shows an insert before Postgres has run it. The row's type promised a value in every `NOT NULL` column, so the client made one up: zero for a sequence, zeros for a random UUID, the device's time for `now()`.
A form that read this row and saved all of it then replaced Postgres's values with the made-up ones, and the write was reported saved.

Earlier fixes marked the row with a symbol, and left a field out of a write if the row had the mark and the field still had the made-up value. That guessed wrong in both directions.
Any copy that lost the symbol saved the made-up values (H120: seven tests, through JSON, a store, an undo, a late save and more). A user who really chose such a value had the choice dropped (H184). Go had no marks at all.

## The design

The row lacks the column, and its type has the column as optional. A write sends every defined field, so nothing has to be inferred from a row's history. All eight tests pass with no further code.

The replica still keeps a placeholder in the cell, so that a new row comes first in a list by `created_at`. Each pending row lists its absent columns. Hiding those from the row's object was not enough, since four more roads led from the cell to the app:

| road | what leaked | now |
|---|---|---|
| a relation | `row.team.id` was the placeholder of `team_id` | an absent value joins nothing; `exists` is a filter, and still uses the placeholder |
| an aggregate | `min(number)` was 0, and a group had the placeholder as its key | the value is in no total, and its row in no group of that column |
| a page's cursor | the device's time went to the node | the page ends at the last row that has all columns of the order, or waits for one |
| the spelling of JSON | a write took `19.90` or a JSON `null` from the cell that it replaced | an absent cell is not consulted |

The Go client knows no defaults, so every column that a new row leaves out is absent there. Its rows are byte strings in the protocol's format, which has no third state beside a value and NULL.
So the absent columns are kept beside the rows, with an undo list of their own. Giving NULL to an absent column changes no byte, and must still reach the app as a change.

## Triggers

The catalog cannot say which columns a trigger sets. So in a table with an insert trigger, `levada generate` marks every column that an insert may leave out.
We first meant only `BEFORE` triggers. An `AFTER` trigger that updates its own row, as for a slug made from the id, loses its value in just the same way, so those count too, as do rules and triggers on one partition.
The cost falls on tables that have only an audit trigger: their constant defaults are `undefined` until the row is saved. Foreign keys' triggers and Levada's own do not count.

## An upsert of a row that the device lacks

Postgres may have the row, so even NULL or a constant default would be made up. We weighed four designs, and built only the last:

1. Let every column that may be left out be `undefined` in every row. Each app would then check `todo.done` for the sake of a write that it may never make.
2. Do not show such an upsert until it is saved. The types stay true, but an offline app loses the row from its screen. Adding a nullable column would do that to existing upserts, with no error.
3. Show it with `undefined`, whatever the type says. The type would lie, and a render could throw.
4. Show it with `undefined`, and make the type of `upsert` ask for every column that cannot be `undefined`. `withPartialUpserts` moves the burden to the readers of one table. It changes only types.

With 4, the compiler points at each partial upsert, and no other code pays. It found four, all in our tests.

## Cost

Tallyboard had eight compile errors, which edits to three functions and types mended. The Next.js example and the guide had none. Plain JavaScript gets no warning.
A backend has no pending rows, so `defineBackendMutators` takes the optional marks off what its mutators read.

One guess is left. A constant default, or the lack of one, comes from the generated schema. An app that was generated before a migration changed that default shows the old one, and saves it with the whole row.

The change added 376 lines of source and deleted 165. The additions are mostly types, and the Go client, which had no such mechanism before.
