# P20. A resume by a brief content sometimes resent rows that had not changed

**Found by.** A run of the project's own tests.

**How it showed.** `TestLostSlotStartsANewEpochAndKeepsPendingWrites` and the failover tests failed in about one run of eight: a client was sent 23 or 24 rows, where at most 22 could have changed.

**Cause.** A brief content cannot tell two rows apart that share a bucket and a 12-bit check, so both are sent. The tests' rows had no such pair until each client salted its fingerprints at random.

**Fix.** The Go client looks for such a pair, and draws another salt if it has one, up to three times. The tests' bounds are as they were.

**Test.** `TestABriefContentTellsEveryRowApart`, and the tests above.

**Cost.** Each brief content is searched once, and up to one in eight is made again.

**The TypeScript client** now does the same. Two tests in `migrate.test.ts` allow no unchanged row in a resume of 100 rows, which one salt in 80 would have failed. Its test is "a brief content tells every row apart".
A *changed* row can still be taken for one that the client holds. That fails the verification, and costs another connection but no rows.
