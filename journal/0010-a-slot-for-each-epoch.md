# A new slot for each epoch, under one name

**Problem.** An epoch must be one unbroken history, and any number of processes may try to begin one at once. Three things
make that awkward. A slot has no identity, so one that was dropped and made again looks the same. A slot is a lock only
while it is being streamed, so nothing guards the steps before. And a transaction that is open while the publication
changes is published in part.

**Options,** weighed on paper.

1. Keep the slot, and mark the start of the epoch in the stream. Quick, but the stream then has commits from before the
   mark, in an unknown schema, and transactions that straddle it.
2. Put the epoch's id in the slot's name. The slot then has an identity, but two processes can make two slots, and each
   failed start can leak one.
3. One fixed name, and a new slot for each epoch: delete the epoch's row, drop the slot, publish, record the catalog, make
   the slot, and only then give the row its id.

**Choice.** 3 (cc3468f). Making a slot waits for open transactions, so every commit in the stream saw the new publication.
A first copy has to wait for those anyway. A crash at any step leaves no epoch and at most one slot. An advisory lock
covers the steps before streaming, on a session with a 3 s idle timeout, so a process that freezes there loses it too.

Only a process that finds the slot free can mint. Installing publishes nothing, so a node with a new list of tables cannot
disturb the running tailer, and two configurations do not take turns.

The slot was taken from a killed holder in 0.6 s, and from a frozen one, with a full socket, in 3.1 s (one run each, on a busy
machine, with `wal_sender_timeout` at 3 s).

**Forks.** System id and timeline miss one case: a disk put back to an older state has the same of both, and the same slot
and epoch. Only the lost commits can tell. So the caller names the last version it knows of, and the epoch ends if Postgres is short
of it, or if the stream passes it without a commit there.

**Wrong guesses.** The old publication was first dropped in the transaction that made the new one. When a table had lost its
key, that transaction rolled back, the table stayed published, and the app's updates would have failed for good. The stream's read
deadline was first renewed only when its buffer was empty, so a caller that paused lost the slot. Both were found by
rereading, and have tests (2480819).
