# QRY10. In Go, a pending write left a count as it was, and complete

**Found by.** An independent tester of queries.

**How it showed.** A count with two `exists` stayed at 2 where it was 1.

**Cause.** A row was passed over if it seemed to match alike with and without the pending writes. That verdict was the thing in doubt.

**Fix.** The test is whether a pending write has changed the row, or any row that its subqueries read.

**Tests.** testdata/overlaps.json, which both clients run.

**Cost.** None measured.
