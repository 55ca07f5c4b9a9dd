# 3013. What a mutator that acts as its user could still do

Such a mutator promises to do just what its user's own queries and row writes could (journal 2991). We tried that with two apps of several tenants, on a real node, backend and Postgres, and compared each outcome with the client's own.

## What we found

| fault | trigger | cause | fix |
|---|---|---|---|
| A write was saved after its user's ban had committed, or after its board was closed. | `transaction`, or an ORM's transaction, around or after an operation. At every isolation level. | A nested transaction ends with `RESET ALL`, and then sets again the names that it finds in Levada's functions. The rows for the rules' last look are noted under computed names, so that look found none. | The backend also keeps the notes that its statements were given, and the settings that those name. |
| The same, and two users who banned each other both succeeded. | `repeatable read` or `serializable`. | The last look reads the snapshot. And `FOR KEY SHARE` passes a row whose other columns have changed since. | Locks, as below. |
| An error told whether a hidden row met a filter. | A filter on `day(…, zone)`, with a zone that is spelled well but does not exist. | Postgres may test a row before the rule has removed it, and failed only if one got that far. | Each zone is tried once, before any row. |
| A read could filter, order, join and aggregate by a `secret` column. | Any such read. | The backend was not told of secrets. | A read's plan lists them. |
| A call without arguments failed a schema with a default. | `z.number().default(4)`. | `undefined` travels as `null`. | A `null` that the schema refuses is tried as `undefined`. |

Each has a test in `safe-tenants.test.ts`, which failed before. The same mutators without the trigger passed.

## A revocation that a snapshot hides

The specification admitted this, but promise 30 has no such exception.

| option | why not |
|---|---|
| Look again from a second connection, as the session rule does | That connection lacks the mutator's own rows. A ban that applies through a row which the mutator has just inserted would be missed. |
| Lock the tables just before the commit | A ban may have come since the snapshot. |
| Lock every table that the rules read | Most apps' writers would queue on their busiest tables. |
| **Run firmly, and lock only what a `not exists` reads** | Chosen. |

A firm write already locks every row that grants it against any change, and Postgres fails that lock if the row has changed since the snapshot. What is left are new rows, so the tables under a `not exists` are locked before the snapshot is taken.
A node does not know a mutator's level, so the backend says it in each shape. Since a new shape ends the run, the list of locks is complete by the run that commits.

`read committed` pays nothing. At the other levels, mutators that rely on one row take turns, and a writer of bans waits for those under way.
Of 160 inserts by four users at `repeatable read`, the 120 that were allowed still shared 24 transactions. Mutators whose *trusted* work writes a table of bans can deadlock on the lock; they run again, and all 30 were saved.

## What held

- 19 tokens with claims that were missing, numbers, lists, objects, quotes, U+0000 and half a surrogate pair: the same rows and codes as the client's.
- Search, JSON paths, cursors, junctions, totals, and orders and tests by totals, beside hidden rows and columns.
- A hidden row and a missing one gave the same message, also with a malformed value or a guessed hidden one.
- Rules that changed while mutators were queued, and renames of a rule's column, for which the write waits.
- Founding a team and leaving one with `tx.trusted`; parallel and unawaited operations; a nested rollback.
- A column that `apply` had stopped syncing could be neither read, tested nor written. A role that may not lock a table of bans makes the write wait, and is told so.
- Transforms ran once on each side, and asynchronous schemas worked.
- With a node of `cfea3f0c`, a mutator that uses the user's `tx` waits and changes nothing, even if it catches the error.

## What differs, and stays

A value that its column cannot take is always refused, but not always as `bad_write`. The code is `mutator` for U+0000 and for a key out of range after a read, and `not_found` if the row is hidden or missing.
