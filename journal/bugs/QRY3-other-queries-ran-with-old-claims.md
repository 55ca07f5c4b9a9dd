# QRY3. After a change of claims, an answer was complete without its related rows

**Found by.** An independent tester of queries.

**How it showed.** A pinned issue showed no comments, though it had two.

**Cause.** A plan ran the device's other queries with the claims of its own making.

**Fix.** The replica has the claims with which its queries were answered, and what is worked out from those ends when they change.

**What failed.** Making all plans anew at each change of claims would do that at every refresh of a token, and cost each row its identity.

**Tests.** testdata/overlaps.json, which both clients run.

**Cost.** None.
