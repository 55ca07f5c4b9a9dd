# H16. A server-rendered page goes back to older rows (open)

**How it shows.** If the browser's node is behind the node that `prefetch` asked, the page shows the new row, then the old one as `complete`, and then the new one again. The user's first write does the same, whichever row it changes.

**Found by.** A tester of the clients. A tester of the first fix found the case of the write.

**Cause.** The binding compares versions only while the client's answer is partial, and not at all once there are pending writes.

**What was tried.** A complete answer from an earlier version did not replace the snapshot. The binding cannot simply wait for the version, because a client with no news gets no patch. So after 6 s the snapshot gave way, unless the node said that it was behind.
That brought two worse bugs, [H42](bug-H42-load-more-waited-behind-a-snapshot.md) and [H45](bug-H45-a-snapshot-beside-older-rows.md), and left the case of the write. It was undone.

**What is left to try.** The client could give its node the snapshot's position as a floor, so that a node which is behind it waits or hands over. That changes the protocol.

**Test.** packages/client/test/h16.known.ts.
