# O60. Short concurrent migrations stalled deliveries for many seconds

**How it showed.** On Postgres 17, three connections ran random short migrations of two tables, among them `TRUNCATE` of a partition. Writes to other tables waited for about 11 s.

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** Two kinds of cycle were each ended only by a deadline of 5 s. One was between migrations, as in [O22](O22-two-migrations-stopped-all-sync.md). In the other, the tailer queued for a note that an open
migration held, while that migration's next trigger waited for the tailer to look.

**Fix.** `levada.stays_unseen` gives up if the tailer waits for it, through any chain, at two checks 100 ms apart. One check would also find the reconciler, whose waits end by themselves. In that workload the longest wait was then 1.0 to 1.9 s in four runs, and 7.1 s in one without the fixes.

**Test.** `TestATriggerDoesNotWaitForATailerThatWaitsForIt`.

**Cost.** A trigger that waits for a tailer reads `pg_locks` ten times a second. Deliveries still wait for the open migration to end.
