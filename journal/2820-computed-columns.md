# 2820. Computed columns

## The problem

Three common screens could not be written: revenue by month in the tenant's time zone, a sum of `quantity * price`, and an order by a field of JSON. Each needed a generated column, which rewrites the table, cannot take a user's zone, and is unknown to a device while a write is pending.

## The form

A query names its expressions, and each is then a column of its rows: `"computed": {"amount": {"expr": ["*", ["col", "quantity"], ["col", "price"]]}}`. The tree is that of [2621](2621-comparing-two-columns.md).

2621 expected the tree itself in a test, an order, a group or a sum. That lost because a cursor and a group need a name for each value, and the last row of a page must have it. It would also have been four changes in each of five evaluators. With a name, the rest of the grammar did not change.

On a node, such a column gets a number from a hash of its name, tree and zone, and `Table.Cell` computes it. Tests, orders, routes, totals and local indexes take it like any other. Equal expressions have one number, so views and indexes are shared.
A table keeps its numbers for good, so a query takes one only after it has been found among the declared ones. A table's are bounded at 32 MB.

A column counts as using all that it reads, so the guards of families and of secrets needed nothing new. A test of one with over 8 parts runs only after the read rule, like other costly tests.

## No row can fail

An error on one row would stop a view for all its users, and would tell of a row that they cannot read. So each function is [defined as SQL](../docs/expressions.md) that has no error.

| choice | what lost |
|---|---|
| All arithmetic is `numeric`. | Postgres's own types overflow: `int * int` fails at 2³¹. NULL for that would quietly drop the largest sales from a sum. The price is that a result is a string. |
| A result has no trailing zeros. | `1.0` and `1.00` would be one group with two spellings, and which is shown would depend on the order of rows. |
| An operand of over 100 characters is NULL. | A `numeric` may have 131,072 digits, so a user's row could cost every view seconds, or overflow. |
| A part of JSON has a stated type, and is otherwise NULL. | A cast fails on `"n/a"`. The order of whole `jsonb` values depends on the database's collation. |
| Floats are refused. | Their sums depend on the order of the rows. |

Division has Postgres's digits, by the rule that averages already used. [2821](2821-whose-time-zones.md) has time zones.

## What it costs

By count: 900 changes cost a list in the order of a product, and a sum of one, exactly the same at 2,000 rows and at 20,000 (`internal/ivm/computed_test.go`). A declared list by a number in JSON opens at any page within 200 units of work, at 10,000 rows and at 100,000 (`internal/engine/computed_test.go`).

The times below are from `fetch` in the TypeScript client, on nine cores of a shared machine, with Ledgerwick's tables, rules and three reports. One company has 1,000 orders, lines and invoices, and another a million of each. Each is the range of three runs, in ms.

| | first open, small | first open, large | a second user, large | an update until it shows, large | Postgres without the rules, large |
|---|--:|--:|--:|--:|--:|
| revenue by month | 143–178 | 483–652 | 3–4 | 21 | 491–626 |
| `quantity * price`, the company being on the order | 8–10 | **5,668–6,384** | 1–3 | 26 | 390–471 |
| a product of two columns, the company being on the row | 4 | 447–652 | 1–3 | | 112–147 |
| 80 orders by a number in JSON | 6–10 | 5–6 | 4–7 | 21–26 | 153–217 |

The small company's revenue includes the node's first reading of the zone. An update's time includes the harness's own call to Postgres, which takes about 10 ms.

At first every number was a `big.Int`. Keeping short ones in an `int64` took a product and its addition from 917 ns to 225, and the third row from 1,077–1,141 ms to the above. It also took a plain sum of a million numerics from 432–503 ms to 234–246.

**The sum through the order is a miss.** The expression is not the cause: a sum of the plain price takes 5,418–5,474 ms. Half of a profile is the two lookups of each line's order, one for the filter and one for the rule. A sixth is planning and reading a million orders, and another sixth merging the ranges of their lines. It all runs on one core.
One lookup for both, and a scan in parallel, were not built.

In Ledgerwick's own run (scale 0.5, 6,667 clients, three cores), about 50 clients have the reports open. Before the `int64`, with one run each:

| | commit, p99 | commit, most | first load, p99 | first load, most | node's cores | KB a client |
|---|--:|--:|--:|--:|--:|--:|
| without reports | 131 | 159 | 41 | 90 | 0.67 | 62 |
| with them | 137 | 2,631 | 52 | 3,841 | 0.89 | 90 |

The longest first load fits that sum over half a million lines. So does the longest commit, which [2861](2861-expressions-and-totals-on-trial.md) traces.

## How it is checked

`testdata/corpus/expressions.txt` runs in every evaluator. `TestRandomExpressions` puts each function in each place, under rules, families, migrations and crashes, and the TypeScript engine replays its cases. `TestExpressionsAreAsInPostgres` compares values on awkward rows. `TestHiddenValuesChangeNoExpression` compares what a user hears beside other hidden rows and cells.
The lab's checker compares the rows, the order and the totals with SQL, but not the computed values in a list's rows. The black-box scene `expressions` does.

A test of migrations found an older fault. A node compared the indexes that it wanted by their names, so it did not build them again once a migration had rewritten their table.
