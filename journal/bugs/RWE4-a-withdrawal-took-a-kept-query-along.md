# RWE4. Withdrawing one query also withdrew another that had been kept

**Found by.** An independent tester of the repairs to releases.

**How it showed.** `apply --withdraw export` ended a narrower query that the operator had kept with `--keep-until`, so older apps were refused months early.

**Cause.** RWD1's fix took every kept query that the withdrawn one covers for its former URL.

**Fix.** A query that is kept unasked, only for its URL, is marked so, and only such a one goes along. The command names any other that the withdrawn one covered.

**Tests.** `TestAQueryThatWasKeptByADateOutlastsOneThatCoversIt`.

**Cost.** One more field in the list of kept queries.
