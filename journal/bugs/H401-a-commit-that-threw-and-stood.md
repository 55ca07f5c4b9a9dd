# H401. A write whose commit threw, and yet stood, was applied twice

**How it showed.** The disk failed at the last `fsync` of the SQLite commit that stored a write. The client went on in memory and reported the write saved. The app's next start applied it again. The last release did the same.

**Found by.** A tester of the fixes, with a random test whose statements throw after they have run, and then with a real SQLite whose `fsync` failed.

**Cause.** That `COMMIT` throws, but its transaction stands. The client took the write to be only in memory, and sent it without its origin, so Postgres did not know it when the next start sent it from the device.

**Fix.** A write is in doubt if storage failed while it was being stored, for any reason but a full disk. It is sent with its origin, so whichever copy comes second is not run.
If the client cannot send it, since earlier writes wait in SQLite, its outcome is `unknown` and no longer `rejected`: the next start may send it.
A `catchUp` is never in doubt. It may go ahead of the queue, and its origin would make the queue count as settled.

**Tests.** The four tests with "whose commit throws" in packages/client/test/unread.test.ts.

**Cost.** The next start reports such a write to `onFailedWrite` as `unknown`, with the code `restored`, though it was saved. Since the fix of [H502](H502-a-write-in-doubt-stays-on-the-device.md), that happens only if it could not be deleted.

**Other duplicates.** The tester's random test, with jumping clocks, failing storage and restored backups, had shown one more duplicate, of which no record was kept. It was run again with a record of each failure.
It gave eight duplicates on the last release and two on the build before this fix, and each was this bug. When statements failed only before they ran, it gave none in 38,000 writes, with or without the fix of W150. With this fix it gave none in 47,000.
