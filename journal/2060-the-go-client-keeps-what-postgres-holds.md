# 2060. A real id carries its basis, and only Postgres settles a write

**The problem.** A client shows a new row under a temporary id, and puts the real id into later writes once Postgres has made it. A restore can lose the insert, and give that id to another row.
The Go client guarded against this in three ways: it listed its own lost ids by table, it asked in each hello how far the ledger had got under its former client ids, and it sent each write's original body so that the node could inspect the values.
That was about 250 lines, and it covered only what a ledger shows.

Now each write names its *basis*, the last commit that its device had seen. Postgres *holds* a write whose basis it lacks, and the client keeps it for the app to retry or discard. This entry has the choices that were left to the client.

## Real ids

| option | result |
|---|---|
| Only the write's own basis | Wrong. After a restore the device gets the restored rows, so a new write has a good basis. The app may still use the temporary id of a lost insert in it. |
| Keep asking about former client ids ([925](0925-temporary-ids-that-survive-a-restore.md)) | It believes the ledger, which may have stayed while the tables went back. It also gives up every id when a client id expires. |
| Each real id keeps the basis of the patch that brought it, and a write that gets the id sends that too | Chosen. It is the same test as for any write, inside the write's transaction. |

A write sends one version for each line of history, the latest. A line lasts about a minute and a node takes 256, so a single write with ids from more minutes than that is held without a loss. Its retry passes.

A retry drops the bases of the ids that are already in it. With them it could never pass after a partial restore, even if the row is there. So a retry means "these contents, on today's rows", whether an id was read or made.

## An expired client id

The ledger can no longer say which sent writes were applied. The client used to report them all as unknown, and drop their contents.
Now it sends them again under its next id. Postgres knows a stored write by its *origin*, the run of the app and a number, and runs it only if that is unsettled.
A client without storage sends no origin, since each run costs Postgres a row for good. It sends such a write with `hold`, which settles it without running it, and lists it as perhaps saved.
Moving it to the list at once would have needed a second way to settle a write, out of order.

## Whether a held write may be saved

Within one generation, the ledger and the tables went back together, so Postgres knows. The flag is therefore true while the device's generation differs from that of the write's basis.
A retry has a new basis, so it inherits the flag's value. Storing the first basis would clear the flag again when a restore is undone, which is rare, and needs one more field.

A retry that Postgres refuses, because its origin is settled and not held, keeps that origin. So no number of retries from any number of backups applies a write twice. An app that insists makes a new write from the contents.

## A hole that the real binary showed

The model has no write numbers, and so missed this. A device is backed up with a write in its queue. The write is held, the device acknowledges that, and the ledger drops the entry. Then the device is restored.
The ledger says only that the write's number is used, so the client reported "unknown" and dropped the last copy of a write that never ran.

Now a write with an origin is never given up on the ledger's number alone. It is sent once more, with `hold` if it was sent before. Postgres answers "held" if it still lists that origin, and otherwise "restored".

## Stored state

Format 1 does not say which patch brought a real id. Its client gave up lost ids before it took a patch, so the stored rows' basis vouches for all that remain. A write that was in doubt after a partial restore is held as perhaps saved.
The test reads bytes that the release saved.
