# 1340. Telling the copies of a device apart

**The problem.** A phone's backup has its client id. The phone and a tablet that was set up from it then give the same write ids to different writes, and the ledger said only how far the ids had come.
So one copy took the other's write for its own ([DV2](bugs/DV2-a-copy-of-a-device-settled-anothers-write.md)). A copy that did notice gave up every write whose id was used ([DV3](bugs/DV3-a-restored-device-lost-its-new-writes.md)).

**The decision.** A run of the app lives in one copy, so a run and an id name one write.

1. Every stored write is sent with its run. The ledger's row keeps the last id of each of its latest eight runs.
2. Postgres takes a write only if the ledger's last is of the run that the socket sent before it. Without this, a client whose write 5 lost to a copy's would still have its write 6 applied, ahead of 5.
3. So a client's pending writes fall into a prefix that the ledger has, and a rest that it never will. If the ledger has anything else, the client takes a new id for that rest. The copies then no longer meet.

The runs are an entry with the id 0 in the column `rejected`, which reaches the client in the same patch as the ids. It changes only when the run does.

| option | why not |
|---|---|
| A new client id for each run | It needs nothing of Postgres. But a user has 1,024 ledger rows, so page loads would expire the user's other devices, and no start could resume by keys. |
| An origin on every write | It makes a resend safe, but does not say when one is needed. Each run would also keep a row for ever. |
| Only the last write's name | A backup whose sent write was saved, and followed by others, could only call it `unknown`. |
| A column of its own | It would change the shape of a table that nodes of the last release are streaming during an upgrade. |

None of these was built or measured.

**What is left.** A write that an earlier client or node has sent has no run, and is settled by its id as before. So are the writes of two copies of one *running* process, as from a snapshot of a machine's memory.

Eight runs proved too few, and so would any number: see [1400](1400-every-stored-write-has-its-origin.md).
