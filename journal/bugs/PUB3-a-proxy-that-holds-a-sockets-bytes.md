# PUB3. Behind a proxy that held a socket's bytes, the client never synced

**Found by.** An independent tester of the kinds of bug that other projects' users report.

**How it showed.** The proxy passed the node's bytes 4 KiB at a time, and the rest at the close. After 90 s the client had tried 14 sockets and no tunnel.

**Cause.** The node closed a trial socket right after its one frame, which flushed the proxy. So every trial passed, and the real sockets' failures counted for nothing.

**Fix.** A trial stays open, and the real sockets are judged too, in both directions: [3400](../3400-a-transport-is-judged-by-its-messages.md).

**Tests.** packages/client/test/middlebox.test.ts.

**Cost.** A client that waits for an answer for over a beat sends an `ask`, and gets one short frame.
