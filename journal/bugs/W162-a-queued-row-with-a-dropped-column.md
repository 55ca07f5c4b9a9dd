# W162. A mutator's queued row that had a dropped column was rejected (narrowed)

**How it showed.** A device queued a mutator whose arguments had a whole row, for `tx.update("book", row)`. A column was dropped, and the backend was released without it. The write was then rejected, though it changed only other columns.
[H2](H2-a-mutator-saves-a-whole-row.md) and [H109](H109-a-named-relation-was-saved-as-a-column.md) were the same with an added column that has two names, and with a relation that the query had named.

**Found by.** The developer who fixed H2.

**Cause.** The backend cannot leave out every field that it does not know. It may be a misspelling, or a value that the user has changed. Nothing in the arguments tells these cases apart, but the device can.

**Fix.** The client sends `hints` beside the arguments (packages/client/src/hints.ts). For each table they name the fields that are relations, those that only repeat what the device shows and has confirmed for a whole row, and Postgres's names for the app's own.
The node adds which columns are synced. The backend (packages/server/src/passed.ts) leaves out an unknown field only if it still has the value that it has in the arguments, and one of these holds:

- It is a relation.
- It is unchanged, it goes to the row that it came from, that row exists, and no release would bring the column: it is no longer synced, or the backend has it under another name.

So only writes that were rejected are now saved. A write with a column that is merely newer than the backend still waits. What a client can gain by lying is in [H436](H436-a-forged-hint-left-out-a-new-column.md).

**Test.** packages/server/test/passed-rows.test.ts.

**Cost.** The protocol and the backend's contract have optional fields more. Each call of a mutator walks its arguments, and the hints count towards the 1 MiB of a write. The client's bundle grew by 0.4 KB.
An app that sets a field of a whole row to the value that the device shows already counts as having left it alone. If the column was renamed and another user changed it meanwhile, that user's value stays.

**What is left** (packages/server/test/w162.known.ts). The write is rejected as before if the device cannot tell that the field is unchanged: the column was dropped, or its value changed, between the app's read and the call, or the device no longer holds the row, or holds it only as a guess.
A hint is for a table and not for one row, which bounds its size, so it is also withheld if any other object in the arguments has the key's names and another value under the field's name. The Go client and the last release send no hints.
