# RD6. A tailer stayed with a log server that was cut off

**Found by.** An independent tester of a cluster under faults.

**How it showed.** One log server lost its routes to the other two. Clients stayed current, but the slot was not confirmed in 120 s, so Postgres kept its WAL.

**Cause.** A process reaches JetStream through one connection, which stayed with any server that answered pings.

**Fix.** Every process asks its server's JetStream about every 5 s, and moves to the next server after two failures in a row. The tailer also asks through that connection where the stream ends. Our first fix asked through the live batches' server, and its test then failed in 4 of 6 runs.

**Test.** `TestATailerStoresThroughAServerThatHasAMajority`.

**Cost.** One small request from each process in that time.

**What was rejected.** Following the live batches, as rooms do (RD4). The tailer may be sending those through the very server that is cut off.
