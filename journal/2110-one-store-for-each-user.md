# One store for each app and user

**Problem.** A client keeps rows and a queue of writes on the device, in IndexedDB or SQLite. An app may run several clients for one user, each under a `name`, as for one organisation each. Each name had a database of its own.
The same option also kept unrelated apps on one origin apart, so nothing said which databases a logout should delete. The client guessed: the same user id, and a server address in common. It then dropped only their rows, since it dared not drop a queue.
In Node it told files apart by the identity of driver objects, or by names. Three bugs showed the guesses failing: [data outlasted a logout](bugs/TE5-a-logout-wipes-one-name.md), [a client ran on](bugs/TG5-a-driver-for-each-client.md), and [one waited 45 s for another file](bugs/FY4-a-client-waited-for-another-files.md).

**Decision.** The app says it. A new option, `app`, and the user name one *store*, and `name` is a key prefix in it. A logout deletes the store. It first refuses if another name has pending or held writes, unless told to discard them.
A SQLite file is known by the path that `PRAGMA database_list` gives. Every transaction there also reads a token row, which a logout deletes, and so stops a client in another process. The Go client has one file for each client and no logout, so it had no such fault.

## Moving the queues

The store is called what the database with an empty name was called, and that name has no prefix. So an app with neither option moves nothing, even on a full disk. Its database only gets the next format number, which shuts earlier releases out.

In SQLite, any other move is one `UPDATE` of the column that holds the name. With no room for it, the records are used where they are. IndexedDB has no transaction across two databases, so it needs a protocol:

| option | verdict |
|---|---|
| Copy, and delete the old database | An old tab that is open can add a write between the two. One that opens later makes the database anew, and the name has two queues. |
| Merge two such queues | Each has given out temporary ids without knowing of the other, so a write could reach the wrong row. |
| Leave each name in its own database, and list those in the store | Nothing moves, but a logout stays a series of deletions for good. |
| Raise the old database's version, copy with a note, and empty it | Chosen. |

Raising the version closes every old tab's connection, and refuses its later ones. The same transaction claims the database for one store, so two apps cannot both take it. The copy and its note commit together, and each start repeats whatever is undone.
The empty database stays as a barrier, and is made even where there was none. That costs one empty database for each name, until the logout. If the copy does not fit, the rows go and the queue moves alone.

**Tests.** They bundle the last release's client from the repository, and have it write the data. The new client is then failed at each call to IndexedDB in turn, in Chromium and Firefox, and at each SQL statement in three ways. The old release runs again after every failure, and tries to write. Each queued write must then be there once.

## What we chose not to do

The check for unsaved writes and the deletion are two transactions. One transaction would save nothing: a write that lands between them would otherwise come just after the logout, and end as `logged_out` all the same.

A logout in an old tab, after the move, deletes only the barrier. New tabs that are open hear of it and end, but the store keeps the name's records. We could wipe them on finding the barrier gone. But a browser may also delete one damaged database, and that guess would then cost a queue.
So they are replaced only if the old release has stored something since.
