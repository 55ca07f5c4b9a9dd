# 3341. Fewer connections for a busy Postgres

## The problem

After an outage, shared transactions overran their 50 ms on cold connections, and their members went alone. Each node then opened all its 16 connections, on which no group could end in time ([FUL2](bugs/FUL2-a-backlog-drained-slowly.md)).
A cold connection costs Postgres about 40 ms, and a lone write 4 to 6 ms, against 1 ms for a write in a group.

## The design

- **The width.** A node runs two attempts at once, and one more for each that waits for a lock or is unusually old. While attempts wait, its watchdog counts the processes that compute for the writes of all nodes.
  It adds one below half of `max_worker_processes`, and takes one away above all of it, counting that as at least 8.
- **One line, by age.** A batch keeps its place through a group's failure, its rejection, and an outage. It loses it after its own wait for a lock ([RWC9](bugs/RWC9-a-locked-row-was-waited-for-twice.md)). This replaced the backlog's window, its limit on lone writes, and its pacing by the log's lag.
- **A group runs again,** up to four times, without the member at which it has failed. A second overrun doubles the deadline for all groups. A group also gets half of the time that it has waited, up to 2 s.

## Numbers

Six nodes, 200 writes a second, and Postgres on one core of a shared machine. Each row is one run, and they ran in this order.

| | outage | backlog gone after | writes for each round trip | Postgres for each write | nodes behind by |
|---|--:|--:|--:|--:|--:|
| before | 40 s | 59 s | 1.0 | 3.0 ms | 1.8 s |
| a first width, and groups that run again | 40 s | 29 s | 2.1 | 2.0 ms | 0.27 s |
| the same | 20 s | 29 s | 2.4 | 2.6 ms | 0.24 s |
| the design above | 20 s | 13 s | 3.4 | 1.9 ms | 0.09 s |
| the same | 40 s | 19 s | 3.7 | 1.6 ms | 0.13 s |
| with `--write-connections 1` | 20 s | 10 s | 3.6 | 1.6 ms | 0.12 s |
| with the default | 20 s | 11 s | 3.4 | 1.6 ms | 0.10 s |
| with `--write-connections 2` | 20 s | 11 s | 3.5 | 1.7 ms | 0.10 s |

So the default drains at nine tenths of the best of those settings. One write in twenty of this load is rejected, and the groups that run again for those take a fifth of the time.

## What failed

The first width grew whenever fewer than two of the node's own processes were computing. A sample often finds that between two round trips, so the width wandered between 2 and 5, and each step up cost a cold connection.
The deadline was only learned from overruns, which took a sixth of all the time. And writes that were in line when the outage began came back as retries: alone, and last.

| option | why not |
|---|---|
| Add connections while the node's rate rises | With several nodes it always does, since the node's share rises. |
| Compare a transaction's time with its least | A node that starts beside a busy Postgres never sees the least, and writes differ. |
| Pace by the log's lag | The lag was mostly under 0.5 s while the rate was a third of the best. |

## What it costs

Postgres does not tell its cores. A large server with the default `max_worker_processes` gets at most eight processes that compute for writes, or two for each node if that is more. That was not measured.
In a backlog, a shared transaction may hold its locks for 2 s.
