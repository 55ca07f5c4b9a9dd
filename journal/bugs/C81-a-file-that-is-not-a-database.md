# C81. A client whose SQLite file "is not a database" rejects every write

No write is lost or repeated. Each is rejected at once, and the error says to delete a damaged file.

**Found by.** The second attack on [the fix for C40](C40-a-page-without-storage-writes-ahead.md).

**Cause.** SQLite gives that error for a file whose header is destroyed, and for an encrypted file that has not been given its key, as when a locked phone starts the app in the background.
An encrypted file looks like random bytes by design. Its queue will be sent at the next start, and would undo whatever the client saved until then.

**What we weighed, and did not build.**

- To write from memory turns a clear refusal into writes that are silently undone.
- To ask SQLite whether it has a cipher needs another pragma for each product, and an unknown product would pass for none. So would one release of an app that was built without its cipher by mistake.
- To make the file anew cannot be done by a statement, which is all that the driver has, and would destroy an encrypted queue.

Only the app knows whether it encrypts the file, and it can delete it.

**Test.** packages/client/test/c81.known.ts.

**Since then.** This is a stated limit: see [905](../0905-a-queue-has-one-home.md). The test is now in packages/client/test/unread.test.ts.
