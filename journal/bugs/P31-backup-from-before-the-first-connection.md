# P31. A device's backup from before its first connection repeated its writes

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A client that had never connected queued a write, and its storage was backed up. The write was saved, the backup was restored, and the write was saved again.

**Cause.** A node issues the client's id at the first connection. So that state has none, and the fix for [C14](C14-restored-go-state-wrote-twice.md) has no ledger row to compare it with.
The same holds for a backup whose id has since expired or been retired: it sends the writes that it takes for unsent under a new id.

**Fix.** Each stored write has an *origin*: a random name for the run of the app that made it, and a rising number. A write is sent with its origin unless it was marked as sent, under the present id, when it was first stored;
every backup that has such a write knows that it may have been applied.
The transaction that settles it notes the number in `levada.origin`. A write whose number has been reached is not run, whichever id it comes under: it is listed as `restored`, and reported as `unknown`.
That also holds for a mutator, for a write that was rejected, and for two copies that connect at once. Writes that the restored device makes anew are of another run, and are saved.

**Test.** `TestABackupFromBeforeTheFirstConnectionRepeatsNoWrite`, `TestABackupWhoseIDHasExpiredRepeatsNoWrite`, `TestAnOriginIsSettledOnceUnderAnyID`, and packages/client/test/backup.test.ts.

**Cost.** About 150 bytes of the bundle. A field in the protocol and in both clients' stored writes, of about 25 bytes. One further call of a function for each write in Postgres. A write that waited on the device, as while offline or in a tab that does not lead, also
updates a row of about 130 bytes, one for each run of the app. Those rows do not expire. A user keeps 1,024: those of a client id's first writes, and then the latest. A backup can repeat a write only once both its run's row and its
id's row in the ledger are gone, which no bounded ledger can prevent: it then looks just like a device that stayed offline. That was D3, which [has since been fixed](D3-a-very-old-backup-repeated-its-writes.md) by refusing both.

**Found later.** The Go client measured a restored write together with its origin, and so gave up one that was within 40 bytes of the limit. See `TestTheLargestWriteSurvivesARestore`.

**What lost.** A node could derive the id from a seed that the device stores. But an id holds its time of issue, on which expiry rests. With the device's time in it, a wrong clock would expire new writes.
With the node's, Postgres would have to be asked at each first hello, so no new client could read while it is down.

**What an attack found (C73).** The TypeScript client named a run by `Math.random` alone. In an app that seeds it alike at each start, a later run's first writes were dropped as `restored`. The name now has the time too.
An origin is noted in its write's own transaction, so a failover or a restore takes back both or neither, and the tests of those pass.
