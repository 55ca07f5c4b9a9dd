# No node started on an ordinary database

We tried the language's features again as a new user would, on a film rental schema with two dozen unusual column types, and compared each with what we had set out to build.

## Titles were in byte order

`orderBy("title")` gave `Banana, apple, Éclair`. That was right, since the database had the locale C. But so did the private Postgres of `levada dev`, so a developer without a database would see one order at home and another in production.
We gave the private database ICU's root collation, and **then no node started.** It began one epoch after another, each time saying that a migration had come.

Since [text has a human order](0503-text-in-human-order.md), a column's collation is part of its type. The ledger's key is `text` with the database's default collation, so in any database whose default is not C, such as `en_US.UTF-8`, the ledger
no longer matched the definition that nodes have. That is most databases. `fd1b7c7` always syncs that column in byte order.

No test saw it, because every test's Postgres was made with `--locale=C`, and the tests of human order named a collation on single columns. `TestADatabaseIsServedWhateverItsDefaultCollation` now has an ICU default. We also ran the
end-to-end tests of writes, rules, types, resuming and migrations once on such a database, and they passed. The lab's databases still have the locale C, so **no measurement under load includes the cost of collation keys in indexes.**

## An average was not SQL's

The average of three large `bigint`s was `6148914691236517000`, where Postgres gives `6148914691236517205`. Clients divided the exact sum as doubles, and the oracle's SQL had been written to do the same.

| option | outcome |
|---|---|
| Give the sum and the count, and let the app divide. | Not built. It is exact, but every app would write the division, and most with doubles. |
| A fixed number of decimals. | Not built. It is simple, but then `avg` means no SQL that anybody writes. |
| **Divide as Postgres divides numerics.** | Chosen, in `2c92c7a`. The oracle now runs Postgres's own `avg`. |

The average of a `smallint` or an `integer` stays a number, as their values are.

## What else we found

- Against this Postgres's ICU 72, 11 of 19,597 names of countries and languages in 60 languages are misplaced, which is 99.94%.
- `=` was refused for `timetz` and for ranges of integers and dates, although Postgres prints equal values of those alike. It works now. It is still refused for `money`, whose text depends on a setting, and for `"char"`.
- Sums of floats, groups by a `numeric`, and aggregates of a many-to-many relation are refused, each with its reason.
