# H17. A first visit emptied every prefetched list for a moment

**How it showed.** On a device with nothing stored, a server-rendered list went from 20 rows to none and back as the client connected. React unmounted the rows, and what the user had typed into them was lost.

**Found by.** A tester of the clients.

**Cause.** The session reported `online` when it received its first patch, before that patch was stored and shown. The binding takes an online client of another epoch than the snapshot's to be the later of the two. The client still showed no epoch and no rows.

**Fix.** The session reports `online` only once the commit with that patch has been stored and shown. That also covers a device whose rows are of an earlier epoch.
Another tab hears `online` from the leader just before it reads that commit, so the binding also does not count a client as online while it shows no epoch at all.

**What is left.** By reading, a tab that does not lead, and that has read an earlier visit's rows, can show those until it has read the leader's commit. That takes a new epoch or pending writes, and a page that loads just as the leader connects. We have not seen it.

**Tests.** "on a device's first visit, a prefetched row never goes away as the client connects" and "a client says that it is online only once it shows what the node has sent", in packages/client/test/snapshot.test.ts.

**Cost.** `status.connection` turns `online` later by one write to storage.
