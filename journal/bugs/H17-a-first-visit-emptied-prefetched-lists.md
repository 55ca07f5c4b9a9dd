# H17. A first visit emptied every prefetched list for a moment

**How it showed.** On a device with nothing stored, a server-rendered list went from 20 rows to none and back as the client connected. React unmounted the rows, and what the user had typed into them was lost.

**Found by.** A tester of the clients.

**Cause.** The session reported `online` when it received its first patch, before that patch was stored and shown. The binding takes an online client of another epoch than the snapshot's to be the later of the two. The client still showed no epoch and no rows.

**Fix.** The session reports `online` only once the commit with that patch has been stored and shown. That also covers a device whose rows are of an earlier epoch.

**What was left.** A tab that does not lead had the same gap, which was [H44](H44-a-follower-was-online-before-its-rows.md). A list that hydrates after the client has connected is [H43](H43-a-late-list-is-emptied.md).

**Tests.** "on a device's first visit, a prefetched row never goes away as the client connects" and "a client says that it is online only once it shows what the node has sent", in packages/client/test/snapshot.test.ts.

**Cost.** `status.connection` turns `online` later by one write to storage.
