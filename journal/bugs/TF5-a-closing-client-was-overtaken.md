# TF5. A closing client's writes were saved after the next client's

**Found by.** An independent tester of clients.

**How it showed.** Three tabs changed to another user and back within 10 ms. In 10 of about 4,100 changes, a tab's earlier write was saved after its later ones.

**Cause.** A closing client still stores its last writes, and nothing ordered that before the next client of the same database.

**Fix.** A new client opens its storage only once the page's closing client of that database has closed. [Entry 1640](../1640-clients-of-one-database-take-turns.md) says what happens if that hangs.

**Test.** packages/client/test/turn.test.ts.

**Cost.** Such a client starts later by the rest of that close. Clients that each write, and follow each other faster than storage opens, form a backlog. The bundle grows by 165 bytes gzipped, and its bound from 59,750 to 59,900.
