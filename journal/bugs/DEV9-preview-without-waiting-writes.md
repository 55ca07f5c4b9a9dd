# DEV9. A large replica first showed its rows without the writes that waited for uploads

**Found by.** An independent tester of the TypeScript client.

**How it showed.** After a reload, a job that was set to "done" showed as "open" until the replica had been read.

**Cause.** A start shows a preview unless writes are queued, and those on the shelf did not count.

**Fix.** There is no shelf, so a waiting write is a queued one.

**Tests.** "a client that has not started attachments shows a waiting write, waits behind it, and can cancel it" in packages/client/test/attachments.test.ts. packages/client/test/preview.test.ts shows that a queue rules out the preview.

**Cost.** None of its own.
