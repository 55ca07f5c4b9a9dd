# H71. A date after the year 999,999 failed every mutator that read it

**How it showed.** Postgres's dates reach the year 5,874,897, and nodes and clients handle them all. On the backend, `tx.read` threw for a row that had such a date, and the write was rejected.

**Found by.** A tester of the clients, by reading. The developer who fixed it reproduced it.

**Cause and fix.** The backend's pattern for a year allowed six digits. It now allows seven.

**Test.** packages/server/test/far-dates.test.ts.

**Cost.** None.
