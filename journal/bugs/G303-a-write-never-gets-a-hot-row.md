# G303. A write never gets a row for which others always queue

**Found by.** A tester.

**How it shows.** Eight of the app's sessions each held one row `FOR UPDATE` for 100 ms, again and again. A client's write to it was still pending after 45 s, while a plain session got the row within a second each time. It was saved once they stopped.

**Cause.** Each attempt waits 500 ms for a lock, and then gives up its place in Postgres's queue.

**Considered, and not built.** Later attempts could wait for seconds. But 500 ms is under Postgres's `deadlock_timeout`, so that it is mostly the write which gives way in a deadlock, and not the app's transaction.
And writes that are stuck behind a long transaction, which is commoner, would keep their other locks and the places for retries many times as long.

**Built, and undone.** A retry that timed out in an operation's check ran again, and began by waiting up to 5 s for that row, while it held no other. Only one write of a node at a time could do so.
That saved the tester's write in 1.8 s. But it [aborted the app's migrations](W500-a-long-wait-for-a-row-aborted-migrations.md), which is commoner and worse.

**Test.** `TestAWriteGetsARowForWhichOthersAlwaysQueue`, which is expected to fail.

**Later.** A write that has been locked out twice now waits for up to 8 s, and the watchdog cancels it within 100 ms of its being in the way of anybody who does not merely queue for the same row. That is well before the other side looks for a deadlock, which is what the first fix lacked. `internal/write/linger_test.go` tests both.
