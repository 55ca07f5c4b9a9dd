# H62. After a restore, a queued write by a real id can reach another row (open)

**How it shows.** A row gets the id 1 after the backup is taken. Offline, its user deletes it by that id. Postgres is restored, and the sequence gives 1 to a new row. The delete then removes the new row, if the rules allow it, and is reported saved.

**Found by.** The developer who fixed O6, which was the same for temporary ids.

**Cause.** A write names a row by its key alone, and a restored sequence gives out the same keys again. [Moving the sequences on](../docs/postgres.md#restoring-a-backup) before you start prevents it.

**What is left to try.** No fix has been built. A client could reject every write that it queued before it heard of a restore, but most of those are good, and a device that saved nothing after the backup is not told `ledger_behind`.
To reject only the right ones, a write would have to carry the version that it was made at, and the node would have to know how far each sequence went back. An id in a mutator's arguments cannot be recognised at all.

**Test.** `packages/client/test/h62.known.ts`.
