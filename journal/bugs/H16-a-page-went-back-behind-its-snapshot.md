# H16. A server-rendered page went back to older rows

**How it shows.** If the browser's node is behind the node that `prefetch` asked, the page shows the new row, then the old one as `complete`, and then the new one again. The user's first write does the same, whichever row it changes.

**Found by.** A tester of the clients. A tester of the first fix found the case of the write.

**Cause.** The binding compares versions only while the client's answer is partial, and not at all once there are pending writes.

**What failed.** A complete answer from an earlier version did not replace the snapshot. The binding cannot simply wait for the version, because a client with no news gets no patch. So after 6 s the snapshot gave way, unless the node said that it was behind.
That brought two worse bugs, [H42](H42-load-more-waited-behind-a-snapshot.md) and [H45](H45-a-snapshot-beside-older-rows.md), and left the case of the write. It was undone.

**Fix.** The snapshot's position is a floor for the whole tab (`floor.ts`). While the replica is below it:

- A prefetched query keeps the snapshot. If it must show the client's rows, for a pending write or a further page, they are `partial`.
- The tab asks for a patch after 100 ms, and then at intervals that double up to 5 s. It does so by opening one of its queries again with other white space, which resends no row. So a client that only lacks news passes the floor in one round trip.
- No patch makes a further query complete. Once the answer to such a probe is still below the floor, the node is known to be behind, and all the tab's queries are `partial`. They are not so before, or navigations would make them [flicker](H141-a-navigation-made-queries-flicker.md).

**What lost.** A floor in the hello would miss a snapshot that comes with a navigation, or in a second tab. A new message would end the socket on an older node, and an older leading tab would ignore it. A repeated token also brings a patch, but compiles every query again.

**Tests.** packages/client/test/floor.test.ts.

**Cost.** A snapshot that reaches an idle client is shown for 100 ms and a round trip, and costs one more query, which stays for the grace period. While the node is behind, `fetch` waits. The protocol is as it was.

**Limits.** A user who writes while the node is behind sees that write on the node's older rows, marked `partial`; the alternative was to hide the write. A query that was complete before a snapshot came stays so until the node has answered a probe.
Positions of two histories are not compared, since after a restore the floor might never be reached. So there is no floor if Postgres has restarted between the client's welcome and the snapshot.
