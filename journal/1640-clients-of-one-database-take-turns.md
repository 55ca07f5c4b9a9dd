# Clients of one database take turns

Replaced by [2110](2110-one-store-for-each-user.md), as to logouts and telling files apart.

**Problem.** An app can make a user's next client while the last one is closing. Writes were then reordered ([TF5](bugs/TF5-a-closing-client-was-overtaken.md)), or the new client had no SQLite storage ([TF6](bugs/TF6-a-closing-client-kept-the-sqlite-file.md)).

**Options.** Only the last was built.

| option | verdict |
|---|---|
| Wait in `clientPerUser` | It must return at once, and apps also call `createClient` themselves. |
| Wait before opening, with no bound | A close that hangs would stop every later client. |
| Wait for a time, and then open | The old client could still store a write behind the new one's, and would keep the SQLite database. |
| Wait for a time, and then take the database from the old client | Chosen. A transaction that it has begun comes first, and it can begin no other. |

The wait is 45 s, since the drivers themselves wait up to 30 s for a lock. The order does not depend on that time. A write that the old client has not stored by then was never reported as queued, and ends as `unknown`.

The logout of a shared database is not waited for: a client that is made during one is meant to end with it. Any other logout [is](bugs/FU1-a-logout-wiped-the-next-clients-write.md).
