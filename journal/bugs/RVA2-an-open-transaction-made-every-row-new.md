# RVA2. Beside an open transaction, upserts after a total locked their table

**Found by.** An independent tester of the fixes to mutators' reads.

**How it showed.** A mutator read a sum and upserted three rows that nobody else touched. It waited until an unrelated job ended, and each try held up the table's writers for 0.5 s.

**Cause.** A row counted as newer than the total if it was younger than the oldest open transaction. The total had changed too, by the mutator's own first upsert.

**Fix.** The read keeps its snapshot. A row is newer only if its writer had not begun then, or may be a part of a transaction that was open then and has since committed.

**Tests.** packages/server/test/reads.test.ts.

**Cost.** Beside an open transaction, each upsert after a total takes one more round trip.
