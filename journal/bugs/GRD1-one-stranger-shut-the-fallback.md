# GRD1. One connection without a token shut the HTTP fallback

**Found by.** An independent tester of guards.

**How it showed.** A stranger asked for 200 tunnels a second. No client could then fall back, and at full speed signed-in users' requests got 503.

**Cause.** Each tunnel counted among the connections without a token, so the node saw a crowd, and ran out of room. A request whose token had been checked needed the same room.

**Fix.** Tunnels without a token have room of their own, of which an address may take an eighth of what the others leave, and are no crowd. A request of the HTTP API enters as authenticated ([3180](../3180-what-a-request-may-take.md)).

**Tests.** `TestOneAddressCannotTakeTheRoomOfConnectionsWithinTheProcess`.

**Cost.** One address may have 512 tunnels that have yet to show a token. Behind a proxy, without `limits.proxies`, that is all clients together.
