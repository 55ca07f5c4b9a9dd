# FZ3. A node that waits for a sequence holds up the tailer (open)

Ended by [2000](../2000-a-fence-before-each-delivery.md).

**Found by.** An independent tester of the fixes, as a consequence of what is left of [RG3](RG3-a-locked-sequence-kept-a-node-from-starting.md). It is no regression.

**How it showed.** Postgres and the tailers restarted, and a job locked a sequence. A node that needed a new copy started 2 s before the tailers. The other nodes' clients got no update, and a write to another table took 53 s. It passed if a tailer came first.

**Cause.** `Marks.MoveOn` gives its marks to the cuts, and then waits for the sequence in the same transaction. A tailer that starts updates those cuts. The node's statement times out after a minute.

**What a fix needs.** The node could update the cuts after it has moved the sequences. That changes the order of its locks, and was not tried.

**Test.** `TestANodeThatWaitsForASequenceHoldsNoCut` is expected to fail. It shows the lock alone.
