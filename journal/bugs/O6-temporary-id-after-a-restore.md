# O6. After a restore, a temporary id stood for another user's row

**How it showed.** Ann's insert got the id 1 after the backup was taken. Offline, she deleted the row by its temporary id. Postgres was restored, and its sequence gave 1 to Bob's new note. Ann came back, and her delete removed Bob's note and was reported saved.

**Found by.** A tester of the operator's tools. The black-box check had hidden it, since it moves the sequence on after a restore.

**Cause.** On `ledger_behind`, both clients kept what they knew of real ids, and sent their pending writes again with those.

**Fix.** On `ledger_behind`, every temporary id of a settled write stands for no row, so a write that uses one is rejected as `missing_id`. So it is on `client_expired`, which is what a client hears if the backup lacks the schema `levada`.
The Go client puts real ids into its pending writes at once, so it now notes which writes it has done that to.

**Tests.** `TestAfterARestoreATemporaryIDStandsForNoRow`, and the last test of `packages/client/test/temporary.test.ts`.

The black-box check requires `missing_id` of just those writes that were unsettled at `ledger_behind` or made later, and name by its temporary id a note that was settled by then. It compares every state: such a write's guess must be gone at once ([C100](C100-a-guess-outlived-its-id.md)).

**Cost.** The client is not told how far back Postgres went, so it also rejects a write that uses the temporary id of a row that survived. So does a device that was away until its id expired. To tell those apart, the error would have to carry the ledger's last id, and each remembered id its write's.

**What is not covered.** A write that names a lost row by its real id is like any other write to that id. docs/postgres.md now says so, and that moving the sequences on prevents it. It is open as H62, [since narrowed](H62-a-real-id-that-a-restore-reused.md).
