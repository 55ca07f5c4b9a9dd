# W32. A client that reconnected often was never rid of a hopeless write

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A write that can never succeed is given up after 30 s of failures, or after 10 minutes on an idle node. If its client reconnected more often than that, as a phone may, it never was, and the client's later writes waited for good.

**Cause.** The count of failures belonged to the socket.

**Fix.** The node keeps the count of a write whose socket has closed, and goes on from there when that write fails again. The time in between does not count.

**Test.** `TestAWriteIsGivenUpAlthoughItsClientReconnectsAfterEachFailure`.

**Cost.** Up to 10,000 small records on each node.

**What is left.** Each node counts for itself. An attempt that the closing of its socket cuts short is not counted.
