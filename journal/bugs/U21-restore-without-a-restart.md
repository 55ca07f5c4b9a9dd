# U21. A restore without a restart cost a client one wrong patch

**Found by.** The review of b9051ec.

**How it showed.** Postgres went back without restarting, and the log and the nodes forgot the lost commits too. A client that had one was resumed by its keys. It refused the patch by its digest and loaded again.

**Cause.** A history is named by the server's start time, and a client's version was trusted if that name was the node's. When a whole machine is resumed, only the clients remember what was lost.

**Fix.** A resume by keys is checked against the client's rows before any patch is sent. The hello gives their digest. If the rows that the node would keep have that digest, all is well. Otherwise some are replaced or deleted, and
the node does not know what those add to it. So it sends `verify`, as for a brief content, and a client that disagrees connects again and is resumed by content. Two other designs lost:

- A random name for each hold on the slot fails if the tailer's memory goes back as well.
- A position that carries its commit's time changes the format of every patch, and each node must keep the times of old versions, also across restarts.

**Test.** `TestAResumedSnapshotOfPostgresCausesNoWrongPatch`, and "a resume by keys is verified" in the TypeScript client's tests.

**Cost.** A resume by keys in which a row has changed or left takes one more round trip, a bit for each row, and a sort of the keys at both ends. The protocol has two new optional fields. A client that does not send its digest
is resumed as before. The lab's thin clients are such clients, so its measurements lack this cost.

## A version fell within an epoch (part of K11)

A restore of every disk keeps the epoch, and took a client back within it. Postgres cannot tell that restore from a restart: its disk is the same in both. Only a client knows, and if its word ended the epoch, any client could make every node copy again.
So the epoch ends for that client alone. The node gives it a new name, the epoch's with `+1`, takes that name in later hellos, and counts on at the next such restore.
The test is `TestAVersionDoesNotFallWithinAnEpochAfterARestore`. `TestClientsAreResumedCorrectlyAfterEverythingIsRestored` expected the version to fall under the old name, and now expects the new one.

**What a review tried.** Clients with aggregates were made to resume by keys through migrations, new rules, drains and kills on Postgres 17. All 28 such verifications agreed, four of them across a change of schema, and no patch was wrong.
Both tests fail without their fixes.
