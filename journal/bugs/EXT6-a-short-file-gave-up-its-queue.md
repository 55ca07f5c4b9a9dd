# EXT6. A store that lacked its last page of rows gave up its queue

**Found by.** An independent tester who read the libraries that Levada uses.

**How it showed.** The open failed with `damaged`, and the only way on dropped the unsent write.

**Cause.** SQLite refuses a whole file that is shorter than its header says.

**Fix.** The database is built anew from the queue's twin. See [3161](../3161-a-twin-for-the-queue.md).

**Tests.** `TestNoDamageToOneFileCostsAWrite`.

**Cost.** See 3161.
