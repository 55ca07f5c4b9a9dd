# RE9. A fetch waits for a slow peer (open)

**Found by.** An independent tester of the core.

**How it shows.** A new node's source had 150 KB/s. After 75 s the node had 10 MiB and was not ready, though another peer was well. The other nodes served their clients.

**Cause.** A fetch leaves a peer only after 15 s of silence, and never asks a second peer for a run that one has begun.

**Why it is open.** We built no fix. An idle helper could fetch the same run to another file, and the first to finish would win.

**Test.** `TestAHelperTakesOverTheRunOfASlowSource`, which is expected to fail.
