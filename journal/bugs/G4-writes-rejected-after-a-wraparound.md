# G4. After a wraparound of transaction ids, valid writes were rejected

**How it showed.** In a database whose counter stood just under 2^32, nine of ten updates under the "teams" rule were rejected for good as `bad_write`, with SQLSTATE 22023.
Each row that stays unchanged would cause that once in 2^32 transactions, for as long as 10 million transactions take.

**Found by.** A tester of the core, who moved the counter with `pg_resetwal`.

**Cause.** `levada.own` asks whether the write itself made a row that its rule reads. It asked `pg_xact_status` about any `xmin` from the write's own id to 10 million beyond.
A frozen row keeps its `xmin`, so after a wraparound that can be an id which Postgres has yet to give, and `pg_xact_status` raises an error for it.

**Fix.** `levada.in_progress` takes that error for "no". A comparison would not do: a snapshot's `xmax` can be below the ids of the write's own subtransactions, and SQL cannot ask for the next id.

**Other uses of transaction ids,** which we read for the same fault. `levada.changed_here` and `levada.may_cover_up` already caught the error, and freezing clears the `xmax` that they read.
The notes of the catalog compare ids only for equality. `levada.unseen` no longer exists.

**What was left** was [G80](G80-a-frozen-row-with-the-writes-own-id.md), which has since been fixed. A frozen row still passes for the write's own while its `xmin` is exactly the id of the write, or of a later transaction that is under way. SQL cannot see that a row is frozen.
That lasts for one transaction in 2^32. The write then runs again firmly, under a new id. By reading, it could miss a ban only if that ban commits during this same write and counts only together with that row.

**Test.** `TestARowIsNotTakenForTheTransactionsOwnAfterAWraparound`, which fails with 22023 without the fix.

**Cost.** One call of a PL/pgSQL function for each such row, and for each row of the write's own that a rule reads. Not measured.
