# P31. A device's backup from before its first connection repeats its writes (open)

**How it shows.** A client that has never connected queues a write, and its storage is backed up. The write is saved, the backup is restored, and the write is saved again.

**Cause.** A node issues the client's id at the first connection. So that state has none, and the fix for [C14](bug-C14-restored-go-state-wrote-twice.md) has no ledger row to compare it with.

**What could fix it.** Giving up such writes would break ordinary use: the state is the same as that of a client that was only closed while offline. The client would have to store a random seed with its first write,
and a node would have to turn one seed into one id every time. An id also holds the time of its issue, on which expiry rests, so Postgres would have to remember the seeds. That changes the protocol, the ledger and both clients, and was not tried.

**Test.** `TestAStateFromBeforeTheFirstConnectionRepeatsNoWrite`, which is expected to fail.
