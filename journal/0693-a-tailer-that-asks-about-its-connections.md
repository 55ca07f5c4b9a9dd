# 693. A tailer that asks about its connections, and what we could not measure

## Silent connections

**The problem.** We promise that a connection which goes silent is replaced within 5 s. Reading the code against that sentence showed that it held for [writes](0552-silent-connections-and-hopeless-writes.md), but not for the tailer.
Its stream was given up after 10 s. Its connections for heartbeats and barriers had no limit at all, and behind a synchronous standby no commit is delivered without a barrier.

| option | verdict |
|---|---|
| A timeout of 4 s | Postgres is rightly silent while it prints a huge value, or waits for a standby. A new stream would start that work again. Not built. |
| Ask Postgres, on a new connection | **Chosen** (`f3f9adb`), as for writes. |

After 2.5 s of waiting, the tailer looks that session up in `pg_stat_activity`. If it is gone, or has itself been waiting for 2 s, the tailer starts again. In the test, each of three connections was given up after 2.6 to 2.9 s.
The connection that fills a new table is not watched. A stream that loses only what Postgres sends still takes 10 s.

## A rolling restart, on quiet cores

[551](0551-connect-first-and-disconnect-second.md) could not show its bound of 1 s with 6,000 clients over TLS, for want of a quiet machine. [The same run](runs/hand-over-rolling-restart-quiet.json) on ten quiet cores, at `ee0d5ca`, had 8,480 hand-overs
and disconnected nobody. The longest wait was 0.66 s for a commit, and 0.35 s for a write.

## Distant clients were not measured

We meant to time first loads on loopback with delay and loss, but our machine's kernel has no `netem`. So the bounds for real networks remain unmeasured on this engine, and the [three round trips](0555-the-hello-in-the-upgrade.md) of a first load
or a resume are counted, not timed. A client that leaves a silent node takes a fourth, since its spare is dialed before it knows that it will use it.

The lab's [guests](../lab/README.md#guests), three of them in Chromium, can now join a run with TLS (`a90fcf1`). [One such run](runs/guests-with-tls.json), through a fresh copy and a lost slot, had no violation.
The lab's relay speaks TLS for them, and their waits are still not measured.
