# A lock that comes after the snapshot

Replaced by [2091](2091-the-app-chooses-its-isolation.md).

**Problem.** A mutator runs under one snapshot, so that it loses no update ([096](0096-mutators-on-the-backend.md)). A row lock can only come after that snapshot, so it does not show what its last holder wrote to other rows ([WR5](bugs/WR5-lock-after-the-snapshot.md)).
Running such a mutator as `serializable` helps only against other `serializable` writers, and has false conflicts ([FB6](bugs/FB6-strangers-conflicts-locked-tables.md)). Plain Postgres has no level at which both a lock shows other rows and an unlocked read is safe to write back.

**Options.** We built the first, and reasoned about the others.

- **`READ COMMITTED` for a mutator that locks.** The tests of WR5 and FB6 pass. But a mutator that locks one row, and reads and updates another, loses a concurrent update: 2 for 12 in locks.test.ts, which now guards against this.
- **The same, with a check for lost updates.** That is easy for `tx.update`, whose key is known. For an ORM's statement, only a scan of the whole table or a trigger on it tells which versions were replaced.
- **The same, but only if no table is both read and updated.** The other mutators would stay `serializable`, and would no longer be protected from these.
- **Locking the row's table before the snapshot.** That is right against any writer. But one slow mutator then stops the app's writes to the whole table.
- **Running again after a wait for the lock.** That misses a holder who commits between the snapshot and the request. It would pass the test, and leave the bug.
- **Taking advisory locks before the snapshot.** That is exact, but does nothing for rows. Each write would run twice, and a key that differs between runs is never known in time.

**Decision.** Nothing changes, and both bugs stay open. An app that locks all that it reads can set `isolation: "read committed"`, and has neither.
