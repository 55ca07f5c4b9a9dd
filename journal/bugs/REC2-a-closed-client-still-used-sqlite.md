# REC2. A client that had closed still used its SQLite connection

**Found by.** An independent tester of the promises, in the black-box scene `files`.

**How it showed.** The next client on that connection could not open its storage, left the queue unsent, and rejected each write as `storage`.

**Cause.** `close` waited for the queue's transactions, but not for those of uploads that were reading their files.

**Fix.** The device keeps every transaction that it has been asked for, and its end waits for all.

**Tests.** `attachments-faults.test.ts`: "no statement runs once a client has closed". Without the fix, 12 did.

**Cost.** `close` may take as long as a few reads of a file's parts.
