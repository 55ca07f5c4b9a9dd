# RE5. A leader of the log whose disk hangs

**Found by.** An independent tester of the core.

**How it shows.** With the disk of the stream's leader frozen, the slot was not confirmed in 80 s, though two of three servers were well. Clients stayed current.

**Cause.** That server stays in the cluster, and goes on answering in the place of the new leader.

**What failed.**

- Asking the leader to step down, every 5 s. No request was answered.
- A probe of its own disk in each server, which then shuts JetStream down. The probe fired in 3 of 3 runs, and the shutdown hung.

**Fix.** It ends its process ([2342](../2342-a-hung-log-server-ends.md)).

**Test.** `TestTheLogStoresWithoutALeaderWhoseDiskHangs`. It blocks the opening of the leader's next files, which is a narrower fault than a frozen disk.
