# Releases, tried from the manual

An independent test of [2980](2980-a-person-says-how-long-a-query-is-kept.md) and [2981](2981-a-former-name-stands-for-its-column.md) ran about 35 kinds of release against a device with queued writes, half of them also without event triggers, and read each row back from Postgres.

## What was wrong

| what was done | what happened | cause, and fix |
|---|---|---|
| Gave a table's name to another synced table, or to a new one in a later release. | The queued write was **saved in the other table**. | Only the former owner's note recorded that, and it went with that table. The taker's note now records it too. A copy that replaces a listed table still goes by names. |
| Wrote at an old TypeScript app's first launch, after a rename and a new column of the old name. | It was **saved in the new column**, though the app said that it was outdated. | The test for a contested name ran when the write was made, before there was a schema. It now also runs when such a write is sent. |
| Wrote offline on a device that had never synced; then two columns swapped. | It was **saved in the other column**. | It took the first patch's version, from after the swap. It now takes the version 0 if the client has been away. |
| Queued a write in `cfea3f0c`'s Go client; then its column was dropped and added, as Prisma does for some changes of type. | It was **saved in the new column**, as 2981 admitted. | See below. |
| Renamed a column that `update.columns` lists, and applied a moment later. | Writes that came between were **rejected** as forbidden. | A stored list passed over a name that was gone. It now follows a name that only one column has had. The earlier tests all said `"all"`. |
| Paged by HTTP through a declared query whose order's column had been renamed. | The cursor had `null` for that column, so **pages were skipped**. | It was read from the row by the declaration's name. |
| Queued a mutator that inserts a row, and a write to that row; then renamed the table. | The second write was **rejected**. | The backend matched guessed rows by their table's name. The node now tells it the device's name. |
| Renamed `worked` to `a`, added `worked`, and renamed `a` again. | An app from between the renames was outdated. | Of two former names, the client took the last in the alphabet. It now takes one that has not passed on. |
| Gave `--withdraw NAME` for a query that was kept already. | "In force already", and the query was still served. | A name stands only for the declaration in force, so that a script can run twice. `apply` now says so, and gives the label. |

## The last release's Go client

It sends no basis, so its write may be of any age. It meant a column that is gone, and a value that was scaled or parsed for that column is wrong in the new one.

| option | why not |
|---|---|
| Take the hello's position as the basis. | The client goes on receiving patches while its write waits, so its next hello vouches for the same write. |
| Refuse a hello from before the name passed on. | That stops clients which have no such write, and misses one that was connected. |

So every write without a basis or a key is held if it has a reused name. The cost is that such a program can never write that name again until it is upgraded. Nothing is lost, and `levada status` counts it. The changelog has the step.

## A write from before the first patch

To give all of those the version 0 would be exact. But a script that writes as soon as it has made its client would then be held at every run, once any column that it sets had ever been dropped and added.
So only a client that has been offline, or has failed to connect, does that. The others' writes were never queued, like a request by HTTP, and mean what they would a moment later.

## What held

- Swaps, double swaps, shifts, drop and add, expand and contract, a key's name that passes on, a rename with a new type, and any of these while the table was unlisted or between names. Conditional updates and deletes were held with the rest.
- A former name got past no list of columns, family or secret, by a socket or by HTTP. A table whose rule had the former name stayed closed, and its writes waited for the apply.
- On three nodes, with the client's node dead during two concurrent applies and again at the date: the kept query ran under the new rules, and then was refused.
- Writes queued in `cfea3f0c`'s TypeScript client, through an upgrade of the node and then a rename and a swap: the first followed, and the second waited.
- Neither the logs nor the status had a rejected value. A mutator's name with markup, an escape and a newline was quoted in the log.

## A moment without the column

A node takes a renamed column away from a connected client at once, and sends the table again about a second later. Meanwhile the TypeScript app is outdated (RN2).
Keeping the column would break the protocol's rule that a replica has no column which Postgres has renamed. The schema would instead have to say that a column is only away, as it also is during a backfill. That is not built.

## A backend that knows of a rename before the node

The node tells the backend the device's name for a table only once it has heard of the rename's apply. A backend that was released sooner saved the mutator with its rows unmatched, and the next write to one was rejected. A loaded machine showed that by chance, and a test that applies after the backend's first answer shows it every time.

To make sure of the schema before each mutator with guessed rows would cost them all a wait for the log. Only the backend can see that a name is strange, so it refers such a write back before running it. The node then waits as it would for a row write. If nothing was renamed, it sends the write again and the backend runs it.

## What goes by names still

- **An older app that has synced since a swap** (RN1). It sends the same bytes as the newer app, and `cfea3f0c` did the same. To hold both would stop the newer app for good. Only a release number, compiled into each app and recorded by `levada apply`, could tell them apart.
- **Rules after a swap.** A rule that names `hours` is about whichever column has that name, until the next apply.
- **Enum labels.** After `done` became `closed` and `open` became `done`, a queued `done` was saved as that text, and a queued `open` was rejected. A plain backend does the same. The manual now says so.
- **HTTP** has the present names in its rows, and the latest declaration of a name.
