# PG7. Levada blocked the app's statements again and again

**Found by.** An independent tester of the connector to Postgres.

**How it showed.** A node first started beside a long reader of a table without a primary key. The app's `SELECT`s waited for 10.5 of 15 s.

**Cause.** Levada queued for a strong lock for 1.5 s, and tried again for as long as the reader lasted. Everybody else queued behind it.

**Fix.** `levada.outwait` first watches, with no lock, whether the transactions in the way end. Only then does Levada queue. Replica identities, triggers for generated columns, additions to the publication and backfills under a lock all use it. The app's statements now waited for 13 ms at most.

**Tests.** `TestLevadaDoesNotQueueForATableThatALongTransactionUses`.

**Cost.** A transaction that begins during the watch and then lasts can still cost the app one wait of 1.5 s.
