# CI2. A race inside the NATS server failed CI by chance

**Found by** a run of CI on a loaded machine, once, in `TestLogHealsAfterItsDisksLoseWrites`.

**Cause.** In nats-server 2.15.3, `processClusterCreateStream` clears a group's node without the lock under which `monitorStream` reads it. That needs a stream with two assignments, which the test's damaged disks produce.
Both accesses are the library's own. Its next release needs a later Go.

**Fix.** The race detector no longer watches that library's memory (`RACE` in the Makefile). It still sees the library's locks, channels and atomic operations, and so judges Levada's own code as before. The test is unchanged.

**Tests.** The built test has no calls of the detector in `monitorStream`, and has them in our `Server.launch`.

**Cost.** A race that needs an access inside that library is no longer reported.

**Turned down.** Skipping the test under the detector would have stopped watching our own code in it too.
