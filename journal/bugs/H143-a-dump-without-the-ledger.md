# H143. After a dump without the ledger is restored, a queued write can reach the row that has its own lost row's id (open, a case of H62)

**How it shows.** Some tables are dumped. A client inserts a row, which gets the id 21, and deletes it offline. The dump is restored in place, and another user's insert gets 21. The client's delete is saved, and removes that row. The documents said that the client stops this.

**Found by.** A tester of the clients' fixes. It is no regression.

**Cause.** The fix of [H62](H62-a-real-id-that-a-restore-reused.md) reads from the restored ledger which writes were lost. Here the dump has no ledger, and the client is told `client_expired`.

**Why it is not fixed.** Nothing says which inserts the dump has, and a device that merely stayed away for long is told `client_expired` too.
To reject the writes to all of the client's own recent rows would throw good writes away with no restore at all, which is [H140](H140-a-restore-threw-away-good-writes.md) made worse.
Nor does a row's content tell: one that survived may have been edited, and a new one may look the same.

**What was built, and failed.** A node can tell a restore from a long absence, since after such a restore the client's id is another installation's. So we had it send `lost_from: 1` with that `client_expired`, on which the clients take all their own recent inserts for lost.
This bug's test then passed. But with a dump that had every row, as when a database is moved, a client's offline edits of its own 20 rows were all rejected as `missing_id`; without the change all 20 were saved. Most rows survive any restore, so we took it out.

**What could work.** A new epoch could note each table's highest id, since a row above that is surely gone. That would also narrow H62, but not for an id that the app has used again before the epoch starts, as in this bug's test. It would tell every user those ids. It was not built.

**What was done.** The README and docs/postgres.md now say that the backup must have the schema `levada`. Moving the sequences on prevents it.

**Test.** packages/client/test/h143.known.ts, which is expected to fail.
