# TF6. A client that followed a closing one had no SQLite storage

**Found by.** An independent tester of clients.

**How it showed.** `clientFor` changed the user and changed back one tick later. The new client stayed in memory, sent no queued write, and rejected new ones.

**Cause.** The closing client still had the database open, and a failure to open is final.

**Fix, test and cost.** Those of [TF5](TF5-a-closing-client-was-overtaken.md).
