# D3. A very old backup of a device repeated its queued writes

**How it showed.** A device was restored from a backup, after its user had sent queued writes from over 1,024 other runs of the app. The writes that were queued in the backup were applied again.

**Found by.** [The comparison of each promise with its first wording](D1-D7-exceptions-that-were-bugs.md).

**Cause.** Postgres [remembers the last settled write of each run](P31-backup-from-before-the-first-connection.md), but only of so many runs. It took a run that it had forgotten for a new one.

**Fix.** Postgres now knows which runs it may have forgotten. A run's name begins with the time of its start. The rows with the least names are deleted first, and `levada.origin_horizon` keeps the greatest deleted name of each user.
A write whose run has no row, and whose name is not above that one, is not run. It is listed as `restored`, and the app gets it as `unknown`, with its contents.
This does not trust the device's clock: a backup has the same name as its original, whatever that says. The clock only decides whose rows go first.

**Test.** `TestABackupWhoseRunWasForgottenRepeatsNoWrite`.

**Cost.** A device that has only stayed offline for that long is refused too, and so are the queued writes of one whose clock is behind by that long. That is open as C90.
To keep it far from ordinary use, a user now has up to 16,384 rows in place of 1,024. That is over two years at twenty starts a day that each send queued writes, and about 3 MB.
The first queued write of a run reads the index over its user's rows. The Go client's names of runs now begin with the time, as the TypeScript client's did.

**Why C90 stays open.** To save every write that is new and to repeat none, Postgres must know exactly which runs it has seen. Names are made offline and at random, so that takes room for each, without end.
Any user could then fill the database with rejected writes. A Bloom filter of the deleted names would put the refusals off, but only until it is full, and would still refuse the later writes of a deleted run.
`TestADeviceMayStayAwayForAnyNumberOfRuns` shows it.
