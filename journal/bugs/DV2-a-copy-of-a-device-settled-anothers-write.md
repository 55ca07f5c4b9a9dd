# DV2. A write was called saved because a copy of its device had used its id

**Found by.** An independent tester of the TypeScript client.

**How it showed.** A tablet was set up from a phone's backup. The phone inserted a row as its network died, and the tablet inserted another. Back online, the phone reported its write saved, with the id of the tablet's row.

**Cause.** Both clients settled writes by their ids alone, and the copies shared a client id.

**Fix.** The ledger names the runs of the app that made its writes, and a client that finds another's takes a new id. See [1340](../1340-telling-copies-of-a-device-apart.md).

**Tests.** "a write is not taken for saved because a copy of the device has used its id" in packages/client/test/backup.test.ts, `TestOnlyTheWritesOfItsOwnRunAreSettledByTheirIDs` and `TestAWriteDoesNotFollowThatOfAnotherCopy`.

**Cost.** 25 bytes in each stored write's message, up to about 200 in its ledger row and in each patch that settles it, and one more call of a function for each claim. Writes of two runs no longer share a claim. The time was not measured.

**A sibling.** An app that seeded `Math.random` alike in each run also repeated its temporary ids. They now depend on the time too. See packages/client/test/seeded-ids.test.ts.
