# NC2. A time with no offset was taken as UTC

**Found by.** An independent tester who came to the product as a newcomer.

**How it showed.** In a database in New York's zone, `at >= "2026-02-01"` found other rows than in SQL, and `"2026-02-02T09:00"` was saved as 04:00.

**Cause.** The node, the TypeScript client and the backend each took a missing offset for zero.

**Fix.** In a query or a rule, all three refuse a value for a `timestamptz` that has neither `Z` nor an offset, and say so. A write [leaves it to Postgres](FA2-queued-times-with-no-offset.md). The manual had always asked for RFC 3339, which has one.

**Tests.** testdata/corpus/types.txt, which every evaluator runs, and packages/server/test/moments.test.ts.

**Cost.** An app, rule or declared query that relied on UTC must add the `Z`.

**What failed.** We did not build reading such a time in the database's zone. That zone can differ by role and session, an offline device would need it and its rules, and a change of it would change the meaning of open queries and queued writes.
