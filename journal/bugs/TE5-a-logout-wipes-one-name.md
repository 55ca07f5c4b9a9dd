# TE5. A logout left the user's data under another `name`

**Found by.** An independent tester of the clients and connectors.

**How it showed.** An app gave each organisation its own `name`, as the manual advises. After a logout in one, the other's tab went on syncing, and its rows stayed on the device.

**Cause.** A name has its own database, and a logout ends one. The advice did not say so.

**Fix.** `name` also keeps several apps on one origin apart, whose users can have the same id. But two clients that sync from the same node have the same users. So each database now stores its client's addresses,
and a logout ends the user's clients that share an address with its own. It then looks at the user's other databases:

| the database | the logout |
|---|---|
| has other addresses | leaves it alone |
| shares an address | deletes its rows |
| has no addresses, since an earlier release stored it | deletes its rows |

**Tests.** packages/client/test/other-names.test.ts, and "are logged out and wiped under each of their user's names" in tabs.test.ts.

**Cost.** About 400 bytes of the gzipped bundle, whose bound rose from 59.2 to 59.5 KB. Two apps with one `url` now log out together. Another app that still has an earlier release loses its stored rows, if its user has the same id.
A database that has lost its rows reports once that it is being synced anew.

**What is left.** All but the rows in such a database, since [deleting it lost writes](FS1-a-logout-deleted-another-names-write.md). Also a client with a write only in memory, a name whose address has changed since its last use, and a database that cannot be listed or opened. packages/client/test/te5.known.ts shows the queue.
We keep that queue on purpose. The manual has an app look at `pendingWrites` before it logs out, and that counts one name. To delete another's writes would turn a leak into a loss that nobody was asked about.
