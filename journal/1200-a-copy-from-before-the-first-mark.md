# 1200: A copy from before the first mark of a run

**Problem.** A tour of faults failed once, on a starved machine: after the failover, "0 of 3 nodes repaired their copies". All three took new copies, so every client lost its socket.
The run's logs were kept. Each node said that its copy "shares no mark with Postgres".

| seconds | what happened |
|--:|---|
| 0 | The lab shuts Postgres down, starts it, and crashes it a second later. |
| 12.6 | Postgres is up for the third time. Writers commit, and wait for the standby. |
| 14.6 | The tailer has the slot, and leaves its first mark of this run. |
| 15.9 | The standby connects, so commits can be delivered again. |
| 16.2 | The next fault is due by the clock. It kills the standby, and then the primary. |

## The product was wrong

A repair needs a horizon: a transaction before which the copy has all work. It took that from the last mark at or before the copy's version, but only among the marks of the run of Postgres
that had last delivered to the node. After a restart, the first commits that a tailer delivers are older than its first mark. A copy that stopped among those had no horizon.

The logs do not give the marks' positions. They show that the log ended within the third run's WAL, and the failover's own mark covers that run up to the branch. That leaves only the horizon.
A test that stops a copy there fails every time, with the same words.

Once Postgres is known to have the copy's version, the copy is a prefix of its history, and so is every mark that it holds up to there. So the horizon now comes from the marks of any run.

## The lab was wrong too

Had the standby returned 0.3 s later, no commit of the third run would have reached a node. Nothing then proves that the restarted Postgres still has the node's last commits, since a restart looks like
a restored disk. A new copy is right in that case, and the manual now says so. But the lab would have demanded a repair, because it judges faults that are named in turn as if each were alone,
while it began them by the clock. Now such a fault begins only once the nodes have recovered from the last. The 30 s that a recovery may take are unchanged.

The tour thereby loses the chance overlap that found this bug. The new test has that moment by construction, and `make check` still mixes crashes of Postgres with a failover.

**Wrong guesses.** We suspected that the lab's own slot had read commits which the standby lacked. It had not. And the 30 s without commits were no stall of Levada's:
Postgres or its synchronous standby was away for nearly all of them.
