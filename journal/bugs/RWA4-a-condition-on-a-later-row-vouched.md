# RWA4. An edit on an older row passed behind a condition on a newer one

**Found by.** An independent tester of conditions.

**How it showed.** A tick was made on a server's snapshot at version 2. A form then showed the device's version 1 under that tick, and replaced Bob's report.

**Cause.** A conditional write vouched for its column, as if its condition had the value that the device showed beneath it.

**Fix.** A condition that names no write vouches only for the columns that its write sets. For the others, its step has the value that it found.

If the app raises the version itself, the tick's own value is both shown and stored, so Postgres cannot tell. The client sees that the tick expects another version than it is laid on. A later condition on that version then also compares the columns that its write replaces ([3600](../3600-when-a-version-vouches-for-nothing.md)).

**Tests.** `TestAConditionOnALaterRowVouchesForNoEarlierOne`, four cases in `spec/conditions.txt`, `TestNoFormReplacesAnEditThatItsRowLacked`, and its twin in `condition-cases.test.ts`. They replace a test that expected Postgres to reject the edit without the client's help.

**Cost.** A condition on both kinds of column takes one more statement beside a trigger. An edit on such a row is also rejected if its condition is on a status, and another user has changed a column that it sets.
