# 912. A client's hint only narrows what the node knows

An app may pass a whole row to a mutator that saves it. The row can have fields that the backend's schema lacks: a relation under a query's own name, or a column that was dropped while the write was queued.
The device lists those in hints, and the backend leaves them out. A forged hint could also name a field that the mutator itself sets, and the write was then saved without that field (H436).
The guard against this refused only a field that was named like a synced column, so it missed a misspelling and a new column under another name.

The backend now needs a positive reason from the node, which sends two lists for each hinted table: the former columns that its schema remembers, and the names of relations in the declared queries.

| option | why not, or why |
|---|---|
| Delete the hints | Queued whole rows would again be rejected after a column is dropped. |
| Accept only the relations that the backend knows | A backend need not import the app's queries, which name relations such as `commentCount`. |
| Judge a relation by its value | An aggregate's value is a number, which any column could hold. We keep this, for rows and lists of rows alone, where no query is declared. |
| Ask the node | Chosen. No client can change the configuration or the history of the schema. |

Our test has 72 forgeries: four hints, three values, two states of the schema and three answers of the node. Each is refused.

Some honest rows are now rejected, loudly, where they were saved: a dropped column whose Drizzle name is not its SQL name in another case, a column that the node no longer remembers (it keeps 32 for each table),
and a relation that only a local query names, unless the backend imports that query. A backend that is newer than its nodes gets no lists, so nodes are upgraded first.

One forgery remains. A mutator that fails the type check by setting a known column under its SQL name, in the place of its Drizzle name, can have that field left out. An older app's whole row looks just the same.

The change added 124 lines of source and deleted 31.
