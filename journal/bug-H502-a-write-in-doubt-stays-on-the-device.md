# H502. A write whose commit threw, and yet stood, stays on the device (open)

**How it shows.** SQLite's `COMMIT` of a write throws but stands, as in [H401](bug-H401-a-commit-that-threw-and-stood.md). If the write is then rejected, the next start shows it again until it connects.
If other writes were queued at the time, every later write of that run is rejected with the code `storage`, though the queue was sent and the disk is well. The last release did both.

**Found by.** A tester of the fix of H401.

**Cause, by reading.** The write lies just after `Leftovers.last`. `dropWrites` deletes only up to there, and `hasUnread` takes it for another tab's write, which this tab must not overtake.

**Why it is open.** No fix was built. Where tabs do not share the database, `dropWrites` could also delete the writes in doubt once they are settled, and `hasUnread` could pass over them.
That needs care: a number in memory need not mean the same write as on the device, and a wrong deletion would lose a write.

**Test.** packages/client/test/h502.known.ts shows both, and is expected to fail.
