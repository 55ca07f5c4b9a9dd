# 2621. Comparing two columns

## The problem

"Overdue invoices" is `paid < total`. A test could only have a value on its right, so an app needed a generated column. That rewrites the table, and its value is unknown to a device while a write is pending.

## The form

A test's value may be an expression: `["paid", "<", {"expr": ["col", "total"]}]`, or in the builder `col("total")`. It is the first of a family, so the form was chosen for the rest:

- **One tag, with a tree inside.** Arithmetic would be `{"expr": ["*", ["col", "quantity"], ["col", "price"]]}`, in a test, an order, a group or a sum. The shorter `{"col": "total"}` lost, because each further function would be a further tag that every reader of values must know.
- **An expression is part of a query's text.** A param cannot be one, and a declared param does not match one. Otherwise a client could turn a declared `token = $1` into `token = token`.
- **The builder takes only its own objects.** A mutator that passes its arguments to `where("token", "=", args.token)` must not match every row when a user sends that JSON. So a plain object with the tag is an error.

## Which types

A pair is accepted only if Postgres has one answer for it, which Levada can give exactly. A test compares every pair of 27 types with Postgres.

| pair | |
|---|---|
| integers and `numeric`, in any mix | exact |
| `real` and `double precision` | the real is widened, as in Postgres |
| text types that can be joined | a range needs both in one order |
| a float and an integer or a `numeric` | refused: Postgres rounds one side |
| `timestamptz` and `timestamp` or `date` | refused: it depends on the session's time zone |
| `timestamp` and `date` | refused, though it has one answer. No app has asked. |

## What it costs

It is a test of the row alone, so a change costs what it does for any filter, and a device can judge its own writes. It has no values, so routes apply it once for all views of a shape.

No index serves it, so a list reads past the rows that fail when it opens. It earns spare rows for that work ([2620](2620-a-node-asserts-a-list.md)). 200 invoices that come and are paid, above 40 old ones, cost 800 rows read in a table of 2,000 and in one of 20,000.
A partial local index on the test would make opening cheap too. That needs an index whose restriction reads two columns, and was not built.
