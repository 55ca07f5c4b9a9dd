# W162. A mutator's queued row that has a dropped column is rejected (open)

**How it shows.** A device queues a mutator whose arguments have a whole row, for `tx.update("book", row)`. A column is dropped, and the backend is released without it. The write is then rejected, though it changed only other columns. The app is told, and nothing is half saved.

**Found by.** The developer who fixed H2.

**Cause.** The row has a field that neither the backend nor the node knows, and no release will bring it back. A row operation with that column is rejected too.

**Why it is open.** Leaving the field out would report a write as saved without its effect, if the user had changed that field, or if the column was renamed or its values were moved. Nothing in the arguments tells these cases apart. Leaving out missing columns was built for reads, and lost data (H40).

**To avoid it,** pass only the fields that change, or have the mutator remove the old field.

**Test.** `packages/server/test/w162.known.ts`.
