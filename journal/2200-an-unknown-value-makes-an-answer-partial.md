# An unknown value makes an answer partial

## The problem

A device shows its pending writes before Postgres has run them. Some of their values only Postgres can make: a generated column, or a default such as `now()`.
The replica keeps a placeholder for each, so that the row can be sorted and filtered, and an aggregate left the placeholder out. The query's status stayed `complete`.

An invoicing app showed the cost. It sums `balance`, which is generated from `total - paid`. A pending payment of 1 made that invoice's balance unknown, and the sum fell from 1,050 to 50, marked `complete`.

The same fault had siblings:

- A filter or an order by such a value listed the row by its placeholder.
- An upsert of a row that the device lacks was added to a sum that might already have that row.
- A transfer between a held row and one that the device lacks showed only one half.
- A row that a pending write brought into a list showed a count of 0 for its relation, though the node had never been asked for that count.

## Options

| option | verdict |
|---|---|
| Keep the old value of a generated column. | The sum is then the old one, which is right at some version. But it does nothing for a new row, and a filter would contradict the row's other columns. |
| Evaluate the column's expression on the device. | It needs all of Postgres's functions in two more languages, and still does nothing for `now()` or a trigger. |
| Make every query `partial` while any write is pending. | It is never wrong, but the status would then tell an offline app nothing. |
| **Note each unknown, and ask whether the query can turn on it.** | Chosen. |

## The rule

Each pending write leaves a list of *unknowns*: what is known of a row, and which of its columns are not. A write to a row that the device lacks leaves one too, with only the key and the given values.

An unknown matters to a part of a query if that part tests, sorts, joins by or aggregates one of those columns, and the conditions that the known values decide do not rule the row out.
For a relation, the row must also belong to a parent that is shown. While one matters, the query is `partial`, and its data is the same estimate as before.

Each part of a query looks at each unknown once, so a long queue costs no more for each write than a short one.

## What it costs

A list that is ordered by `created_at DEFAULT now()` is `partial` from an insert until that is saved. That is true, since the device's clock is not Postgres's, but an app that hides every partial list will flicker.
`fetch` waits for such a write. An app that gives the value in its insert has neither.

## What it does not cover

A temporary id is a value that the row shows, so a query is right about it. Rows that a pending write makes a list need, such as the next one after a delete, are in [2420](2420-trying-pending-answers-stores-and-providers.md).

Both clients run the cases of `testdata/unknown-values.json` against a real node.
