# RE5. A leader of the log whose disk hangs (open)

**Found by.** An independent tester of the core.

**How it shows.** With the disk of the stream's leader frozen, the slot was not confirmed in 80 s, though two of three servers were well. Clients stayed current.

**Cause.** That server stays in the cluster, and JetStream then answers through none of the three. We did not find which lock of the NATS server does that.

**What failed.**

- Asking the leader to step down, every 5 s. No request was answered.
- A probe of its own disk in each server, which then shuts JetStream down. The probe fired in 3 of 3 runs, and the shutdown hung.

**Left to try.** Pausing the whole process is survived, so cutting its routes should be too. The NATS server has no call for that, so Levada would have to own those sockets, or end the process.

**Test.** `TestTheLogStoresWithoutALeaderWhoseDiskHangs`, which is expected to fail. It blocks the opening of the leader's next files, which is a narrower fault than a frozen disk.
