# RVC10. After 256 closed queries, a condition read the replica

**Found by.** An independent tester of conditions and files.

**How it showed.** A Go job read 300 counters, each by a query that it closed. Somebody added 10 to the first, and the job's conditional write set it to 1.

**Cause.** The client keeps only the latest closed results, and took a row of a dropped one for a row that the app had never been handed.

**Fix.** It keeps a hash of each such row's key, and refuses a condition on one that has no `seen`.

**What failed.** One flag for the client would have refused rows that really were never read, depending on how long the app had run.

**Tests.** `TestAConditionOnARowWhoseResultIsForgottenIsRefused`.

**Cost.** That refusal, and up to about 20 MiB for a million rows. Past those, each row in no kept result needs `seen`.
