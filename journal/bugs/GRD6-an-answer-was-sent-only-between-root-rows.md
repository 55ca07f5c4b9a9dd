# GRD6. A read of 1 MiB of rows took a node gigabytes

**Found by.** Two independent testers, of guards and of limits (as LIM4).

**How it showed.** A thread had 2,000 comments by one author with a profile of 900 KB. One request by HTTP took the node from 57 MiB to over 4,000.

**Cause.** The JSON was sent on only between root rows, and has a related row once for each parent. The cursor was made by writing the last row's JSON again.

**Fix.** The text is sent and paid for after any value, at any depth, and stops when the caller leaves. A buffer that a long value has grown counts as the request's memory. The cursor is made from the row's rank. The node now peaks at 83 MiB ([3180](../3180-what-a-request-may-take.md)).

**Tests.** `TestAnAnswerIsSentAndPaidForAtAnyDepth`.

**Cost.** A user whose requests have all their 128 MiB may have an answer broken off at a long value.
