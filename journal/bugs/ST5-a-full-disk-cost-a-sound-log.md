# ST5. A full disk cost a lone node its sound log

**Found by.** An independent tester of the node's storage.

**How it showed.** While the disk was full, the stream was replaced by an empty one. The node then copied the whole database again.

**Cause.** A lone server's JetStream goes on answering after a failed write, so the tailer took the stream for stuck.

**Fix** (internal/changelog/supervise.go). A server that cannot write stops JetStream until it has room. A tailer never blames the stream while JetStream is down.

**Tests.** `TestALoneServerWithoutRoomDoesNotPassForAStuckStream`.

**Cost.** The stream cannot be read meanwhile. Live batches go on.
