# Inside arrays and JSON

**Problem.** An array or a `jsonb` column could be tested only for NULL. An app with `tags text[]` could not list the posts with a tag, and a rule could not say "the user is among the `readers`".

## Indexes and routes

The plan was a computed column for each path, made when a row is decoded. We did not build it. It needs every path in advance and a new schema for each, and it does nothing for arrays, which have many values in one row.

Instead a value is treated as a set of **tokens**, as in Postgres's `jsonb_path_ops`: one for each element of an array, and one for each scalar of a JSON value together with its keys.

- **Index.** The copy already had an inverted index, for trigrams. For such a column it now holds two hashes for each token. One index serves every path, the planner prices it as it does a search, and the advisor asks for it after a wasteful scan.
- **Routes.** A view registers a key for each value that it asks for, and a changed row yields a key for each element at that path. For `contains` the first value is enough.

On 20,000 posts, counted in rows read (`TestTestsOfArraysAndJSONAreIndexedAndRouted`):

| test | rows found | work without the index | with it | inserts that reach the view, of 20,000 |
|---|---|---|---|---|
| an array contains one value | 20 | 20,489 | 232 | 20 |
| an array overlaps two | 40 | 20,820 | 521 | 40 |
| a path is in a list | 40 | 23,007 | 526 | 40 |
| a JSON list contains a rare and a common value | 3 | 22,049 | 206 | 20 |

What it cannot do is serve a range or an order inside JSON. A stored generated column does that, now that [those sync](0502-every-column-syncs.md).

## Meaning

A test of a part has an operator of its own in a condition, with the comparison inside it. Had it been an `=` with a path beside it, every place that reasons about equalities (indexes, routes, the simplification of rules) would have had to check for the path.

Postgres orders `jsonb` values of different types (every number is larger than every string), and orders strings by the database's collation. Nobody means that by `size > 3`, so ranges follow SQL's path language instead:
different types are unknown, and strings go by code point. The random tests compare them with `jsonb_path_match`.

`JSON.parse` rounds long numbers, which would let a client and a node disagree on `1.00000000000000001 = 1`. The TypeScript client therefore turns numbers into tagged strings before it parses.
