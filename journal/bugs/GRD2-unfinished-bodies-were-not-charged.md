# GRD2. Each user's unfinished requests took a node 640 MiB

**Found by.** Two independent testers, of guards and of limits (as LIM9).

**How it showed.** A user began 255 writes of 2 MiB, and withheld each last byte. A stranger did the same with 4,000 sends to one tunnel.

**Cause.** A body was charged only once it was whole, and a tunnel's not at all.

**Fix.** `gateway.Bodies` reads every body, and charges its bytes as they come, by the rule for a socket's messages. A tunnel reads one body at a time. Three such users now take 176 MiB together ([3180](../3180-what-a-request-may-take.md)).

**Tests.** `TestUnfinishedBodiesTakeNoMoreThanUnfinishedMessages`, `TestATunnelHasOneUnfinishedBodyAtATime`.

**Cost.** A user who is sending over 17 MiB of bodies at once gets 503 for the rest. Before, 16 MiB could be under way once read.
