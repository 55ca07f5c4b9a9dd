# DV11. In a browser, a queue delayed the purge of revoked rows

**Found by.** The developer of the fix for [DV8](DV8-a-rewrite-filled-the-disk.md), which caused it.

**How it showed.** A revoked row left every query at once. If the browser then stayed offline with a queued write, the row stayed in storage beyond the promised hour.

**Cause.** The purge wrote all rows anew. That can fill the disk and cost the queue, so it waited for the queue.

**Fix.** IndexedDB now keeps rows in records of 256 KiB, under fractions of their commit's number, which earlier releases read as they are. Beside a queue, each record that has a departed row is rewritten in a transaction of its own.
The oldest comes first, so the log gives the same rows after every step. A tab that is behind and meets a purged record reads the log from its start.

**Tests.** packages/client/test/purge.test.ts. DV8's case, with 4 MB free on a real disk, still keeps its queue.

**Cost.** A purge reads the stored rows once more. A long record, from an earlier release or from a driver without `fractionalKeys`, is deleted before its rows are stored again. A page that ends between those two transactions has to sync its rows anew.

**What was not chosen.** Deleting all rows before every rewrite needs no short records, but would run that risk at every purge.
