# H16. A server-rendered page went back to older rows

**How it showed.** If the browser's node was behind the node that `prefetch` had asked, the page showed the new row, then the old one as `complete`, and then the new one again.

**Found by.** A tester of the clients.

**Cause.** The binding compared versions only while the client's answer was partial.

**Fix.** A complete answer from an earlier version of the same epoch does not replace the snapshot. The binding cannot simply wait for the version, because a client with no news gets no patch: if a row changed and changed back, the page would keep the
snapshot for ever. A node that is over 2 s behind says so in each heartbeat, every 3 s. So after 6 s the snapshot gives way as soon as the node does not say that it is behind.

**What is left.** A client with pending writes shows its own rows, as docs/server-rendering.md says, and these are older if its node is behind. With heartbeats that are set further apart than 4 s, the snapshot can give way before the node has said that it is behind.

**Tests.** "a complete answer from before the snapshot does not replace it" and "a snapshot gives way to a client that stays at an earlier version for want of news", in packages/client/test/snapshot.test.ts.

**Cost.** A change that undoes the snapshot's rows, and that the client's node merges into nothing, shows up to 6 s late.
