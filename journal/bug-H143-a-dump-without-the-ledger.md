# H143. After a dump without the ledger is restored, a queued write can reach the row that has its own lost row's id (open, a case of H62)

**How it shows.** Some tables are dumped. A client inserts a row, which gets the id 21, and deletes it offline. The dump is restored in place, and another user's insert gets 21. The client's delete is saved, and removes that row. The documents said that the client stops this.

**Found by.** A tester of the clients' fixes. It is no regression.

**Cause.** The fix of [H62](bug-H62-a-real-id-that-a-restore-reused.md) reads from the restored ledger which writes were lost. Here the dump has no ledger, and the client is told `client_expired`.

**Why it is not fixed.** Nothing says which inserts the dump has, and a device that merely stayed away for long is told `client_expired` too.
To reject the writes to all of the client's own recent rows would throw good writes away with no restore at all, which is [H140](bug-H140-a-restore-threw-away-good-writes.md) made worse.
Nor does a row's content tell: one that survived may have been edited, and a new one may look the same. Nothing was built.

**What was done.** The README and docs/postgres.md now say that the backup must have the schema `levada`. Moving the sequences on prevents it.

**Test.** packages/client/test/h143.known.ts, which is expected to fail.
