# H304. A backend with the old schema shifted the times of a column that had become `timestamptz`

**How it showed.** After `ALTER COLUMN ... TYPE timestamptz`, and until the backend's release, `tx.read` gave a former `timestamp` shifted by the session's zone. Each mutator that saved the whole row moved the stored time again.
A former `date` lost its time in the same way. Every write was saved.

**Found by.** A tester of the clients.

**Cause.** `@levada/server` dropped the offset or the time by the type in its own schema, and not by what Postgres had sent.

**Fix** (packages/server/src/values.ts). A value that Postgres sends with a time is read with that time and its offset. A value in UTC is written whole, and Postgres cuts it if the column is still a date.
Making such mutators wait for the release would also have stopped those that only read the table.

**Test.** packages/server/test/retyped-moments.test.ts.

**Cost.** Until its release, a backend gets a timestamp where its types promise a date, as an old client does.
At first the fix also rejected a date given with `T24:00:00Z` or `T23:59:60Z`. Such a time is now cut off, as before.
