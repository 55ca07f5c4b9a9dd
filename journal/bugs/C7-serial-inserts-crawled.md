# C7. A queue of inserts with a serial key was saved at 3 a second

**Found by.** The review of b9051ec.

**How it showed.** Of 1,000 queued inserts whose ids Postgres makes, half were still pending after 45 s.

**Cause.** A user pays for the length of its row in the ledger, sixteen times over, since no honest client needs many rejections. But that row also
has the results of saved writes, and an honest client has 256 of those.

**Fix.** Only rejections have that weight. Results count as the bytes that they put in the log.

**Test.** `TestAQueueOfInsertsWithGeneratedIDsIsNotSlowed`.

**Cost.** None: a user still puts at most 1 MiB a second in the log.

**What lost, and what remains.** By that limit, a queue of more than about 3,500 such inserts goes on at about 55 a second.
