# PG10. On Postgres 18, a large job that rolled back broke the stream

**Found by.** The random test of transactions and migrations, in its first run ([1461](../1461-judging-every-version-of-a-random-load.md)).

**How it showed.** The stream ended with "malformed message from Postgres". A tailer that meets that twice gives up its slot.

**Cause.** Postgres 18 discards a transaction that outgrows `logical_decoding_work_mem` and has already aborted. It marks the subtransactions as streamed, and so sends a Stream Abort for each, though the reader has not asked for streaming.

**Fix.** The decoder passes over that message. Postgres has sent no row of such a transaction.

**Tests.** `TestALargeJobWithSavepointsThatRollsBackDoesNotBreakTheStream`.

**Cost.** None.
