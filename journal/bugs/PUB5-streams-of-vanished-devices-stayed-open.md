# PUB5. Event streams of devices that had vanished locked their user out

**Found by.** An independent tester of public reports.

**How it showed.** The packets of a user's 256 streams were dropped. After three minutes the node still followed them all, and refused that user's reads and sockets.

**Cause.** Only sockets had `TCP_USER_TIMEOUT`. A stream's heartbeats never fill the kernel's buffer, so its deadline never passed.

**Fix.** Every request of the HTTP API or of a tunnel has the same 30 s.

**Tests.** `TestARequestEndsLikeASocketIfItsClientStopsAcknowledging`.

**Cost.** One system call for each request.
