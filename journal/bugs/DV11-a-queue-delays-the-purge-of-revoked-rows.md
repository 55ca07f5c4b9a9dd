# DV11. In a browser, a queue delays the purge of revoked rows (open)

**Found by.** The developer of the fix for [DV8](DV8-a-rewrite-filled-the-disk.md), which causes it.

**How it shows.** A revoked row leaves every query at once. If the browser then stays offline with a queued write, the row stays in storage beyond the promised hour.

**Cause.** The purge writes all rows anew. That can fill the disk and cost the queue, so it waits for the queue.

**Why it is open.** Deleting all stored rows needs no room, but leaves an offline app with none. A purge that needs little room would have to store the rows in small records, which was not tried.

**Test.** packages/client/test/purge.known.ts, which is expected to fail.
