# DV8. A rewrite of the stored rows filled the disk, and cost the queue

**Found by.** An independent tester of the TypeScript client.

**How it showed.** With 4 MB free beside a replica of 10 MB, Chromium paused sync at each start. In some runs it also deleted the database, with a queued write.

**Cause.** Once a row has left, a start writes all rows anew. Chromium reports that this does not fit as a `DataError`, which the client did not take for a full disk, so it tried again each second.

**Fix.** That error now means a full disk, and a commit whose snapshot fails for any reason is made without it. In a browser, no rewrite starts while a write is queued, unless a tab cannot read the stored rows.

**Tests.** "a browser's rows are not written a second time while it has a queue" in packages/client/test/other-tabs.test.ts. No test of the project fills a real disk under Chromium.

**Cost.** In a browser that stays offline with a queue, a row that has left stays in storage until the queue is sent. A browser may still delete a site's storage by itself when others fill the disk.
