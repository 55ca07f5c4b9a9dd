# E31. Many accounts could fill a node with unread patches

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** By reading. [E4](E4-unread-patches-counted-against-nothing.md) bounds each user's unread patches. A thousand accounts that ask for one shared view of 20 MiB, and never read, would make a node hold 20 GiB.

**Fix.** The gateway also counts them for the whole node. Beyond a quarter of `node_mib`, or three times `user_mib` if that is more, it closes sockets as `slow` until a quarter of that room is free (`gateway/unsent.go`).
Those with the most bytes times seconds go first. Going by size alone would take an honest large load that is being read quickly. Holding patches back instead would let a few accounts stop everybody's.

**Test.** `TestManyAccountsCannotFillTheNodeWithUnreadPatches`.

**Cost.** While the room is full, an honest client with a large patch and a slow link can be closed too, and tries again. The count is looked at every 20 ms, so it can be over by what the cores make in that time.

**The attack on the fix.** That order of closing kept a crowd on slow links from ever loading, and let one user have others closed. [E40](E40-a-crowd-on-slow-links-never-loaded.md) has the present order.
