# C90. No bounded ledger lets a device stay away for any number of runs

Closed: [the ledger no longer forgets a run](../0926-never-forget-a-run.md). The rest of this entry is from before that.

It cannot be fixed while what Postgres keeps for one user has a bound, and this entry shows why.

**How it shows.** A device queues writes and stays offline, while its user sends queued writes from over 16,384 later runs of the app. The device's writes are then not run. The app gets them as `unknown`, with their contents.

**Found by.** The developer who fixed [D3](D3-a-very-old-backup-repeated-its-writes.md), as the cost of that fix.

**What is wanted.** Three things at once.

1. A queued write that was never settled is run, however long its device has been away.
2. A queued write that was settled is not run again, also if it comes from a backup of its device.
3. What the servers keep for one user takes at most B bits, for some B.

**Why they cannot all hold.** Let a user have B + 1 devices. Each queues one write while it is offline, and is then backed up. The write changes nothing that lasts: it sets a value that is already there, say.
Some set of those devices connects, has its writes settled, and is lost. There are 2^(B+1) such sets, and at most 2^B states of the servers. So two different sets, S and T, leave the same state, and some device is in one of them alone, say in S.

Now that device's backup is restored, and connects. Its storage is the same after S as after T, since the backup is older than both. The servers' state is the same too, and there is no other device left to ask.
So every message between them is the same, in any protocol and with any clocks. After S the write must not run, and after T it must. One of the two is answered wrongly.

The argument assumes nothing about how runs are named or stored. So it also rules out counters that a node hands out, ranges of names, and signed receipts that devices keep.
Chance does not help either: a Bloom filter of fixed size refuses nearly every new name once it is full.

**Which to give up.** Without 2, a write is applied twice and nobody is told, which was D3. Without 3, any signed-in user adds about 180 bytes to the app's database with each write, for good, even one that the rules reject.
At the 800 writes a second that a node allows such users, that is 12 GB a day, and a full disk stops Postgres for everybody. To slow such users down only puts that off, and would hold up the very accounts that have this bug, those that many devices share.
So 1 gives way, at a distance that ordinary use does not reach, and the app is told and keeps the write's contents.

**Test.** `TestADeviceMayStayAwayForAnyNumberOfRuns`, which is expected to fail.
