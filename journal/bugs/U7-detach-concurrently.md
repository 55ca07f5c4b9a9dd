# U7. DETACH PARTITION CONCURRENTLY was seen up to 5 s late

**Found by.** The review of b9051ec.

**How it showed.** While an open reader kept the command between its halves, new versions still had the partition's rows.

**Cause.** The first half commits by itself, and no event trigger fires at its end.

**Fix.** A third event trigger, `levada_start`, fires at the start of `ALTER TABLE`, inside that first transaction. For such a command it inserts a row whose deferred trigger runs just before the commit, and
notes the table there. Looking at the catalog before each delivery would also have done, but costs every commit 3 ms.

**Test.** `TestAPartitionIsGoneFromTheCommitThatBeginsToDetachIt`.

**Cost.** One more event trigger, and the empty table `levada.detaching`. Without all the triggers, Levada works as it does without any.

For DDL that a superuser runs under `event_triggers = off`, see [U41](U41-ddl-with-event-triggers-off.md).
