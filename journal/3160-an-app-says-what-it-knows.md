# An app says what it knows

A phone app's classes are generated from the database of one day. The replica under them follows every migration, and its stored rows may be older or newer than the app.
The core knew nothing of those classes. So a getter threw for a missing column, at every launch, or gave a null that a form then saved over the real value. A tester showed eight such bugs with documented migrations.

## The design

A query can carry `Knows`: each column's name and type, and whether the app can take NULL or a missing value there. `replica.Reading` matches that with the compiled query, and tests each row. `core.fitted` then decides:

| a row does not fit | the result |
|---|---|
| before a node has answered, or because of a pending write | is partial, without that row |
| because a column is being backfilled | is refused as `migrating` |
| for any other reason | is refused as `old_schema`, and the app is outdated |

To tell the last two apart, the schema that clients get now names the columns that are being backfilled. Older clients ignore that. With an older node, a backfill shows as `old_schema`, and still ends by itself.

A value of another type is converted if converting it back gives the same value. When the app writes what it read, the write gets the replica's own literal and type, so `1.50` does not become `1.5`.

## Options that lost

| option | why |
|---|---|
| Make every getter nullable. | The app then shows and saves `?? 0`. |
| Send the known columns to the node as a `select`, and let the node refuse. | The query would have to be declared so, and that does nothing for stored rows or for types. |
| Judge the schema alone, and not the rows. | `DROP NOT NULL`, a wider type or a new rule would stop every older app, though none of its rows is affected. |
| Keep going after a nullable column is dropped. | A column that is only unlisted still has values, and a queued null would erase them once it is listed again. The client cannot tell the two apart. |
| Leave a null out of a write if the device lacks that column. | It cannot be told from a wish to clear the column, and the value may arrive between the read and the write. So such a getter has the type `Value<T?>?`. |
| For a row with two names, take the value that differs from the replica as the edit. | Saving one form twice would undo the edit, since the stale name differs by then. So the row carries the value as it was read. |

## What it costs, and what is left

An app whose class has a dropped column loses that query, even if it never reads the column. Before, it went on until it did. The manual has the order that avoids this.

A pending row's nullable column that has no default reads as NULL, which is the device's guess. A trigger may fill it, and an upsert may meet a row that the device lacks.
To make all such getters a `Value` would burden every nullable column, and to hide such rows would hide most offline inserts. So a write that gives back such a stand-in, after the app was handed it, gets a condition: Postgres must have just that value.
It is saved if the guess was right, and is `changed` otherwise (`TestANullThatStoodInForAnUnknownValueErasesNothing`). A form that is saved only after the real value has come is an ordinary stale write, for which there is `ifUnchanged`.

Testing the rows adds 10 µs to a change of a list of 50, and 31 ms to one of 100,000 (`BenchmarkFit`).

The seeded test makes and undoes 20 migrations, overlapping, under an open and a relaunched device, and saves back every row that either was ever given. It takes 31 s for Go, 34 s for Dart and 45 s for Kotlin, on four shared cores.
