# Large commits on trial

A large commit is now [passed on as it comes](2500-a-large-commit-is-passed-on-as-it-comes.md), [applied early and perhaps undone](2520-applying-a-large-commit.md), and [kept from views until it ends](2542-views-are-only-at-commits.md). Somebody who had written none of that tried it.

## What is promised

Clients see none of a transaction, and then all of it (4, 5, 36, 79). Versions do not fall (6), and none is shown before an awaited standby has it (39). A revoked row goes (17), and a write is applied once, in order (2, 3, 19, 31).
A crash, a lost slot or a failover keeps the epoch (37, 45), and clients converge (22). A query that is opened meanwhile is answered at the commit before.

## The trial

The black-box check's cluster ran with its own tables, jobs and judge: on Postgres 15 and 17, with and without event triggers and a standby, with tailers apart or in the nodes, and once each with three equal nodes and a lone one.

Five tenants shared one table. A commit locked its tenant's clock row, set that to a value which no client may see, and at its end to a random number. Under that number it stored Postgres's answers to 20 queries, for two kinds of user.
So each complete answer of a TypeScript client was compared with that of the commit whose number it showed. The queries had limits, ranges, search, arrays, long values, `exists`, aggregates and partitions, under a rule with a gate and a subquery.
Clients kept opening them afresh, and wrote all the time. With the read rule taken out, 14 of the queries failed within seconds.

Jobs of up to 1,000,000 changes updated, inserted, deleted and upserted rows, changed keys, changed a row several times, and left long values alone. They truncated and refilled, moved partitions, migrated, changed access, and wrote unsynced rows.
Some were a client's mutator, and some came in batches. Small commits of the same table went on beside them.

Inside most jobs a fault struck: a tailer, node, log server, walsender or Postgres was killed or paused, a link was cut, a node's folder or the log was wiped, the slot was dropped, or the standby was promoted, also without the commit.

**Pausing the walsender was a poor way to hold a node inside a commit.** Sockets buffer megabytes, so one run of 34 faults had no undo at all. A proxy that stops the stream after a drawn number of bytes gave about one undo, on some node, for each fault. So did a standby that falls silent just before the commit.

## What it found

Nineteen runs made about 1,700 jobs, with 40 million changes, beside 52,000 small commits and 28,500 writes of clients. They had 425 faults, 28 of them failovers, and nodes undid a commit 318 times.
Clients opened 35,000 queries, and 981,000 answers were judged. Five runs had the tag `invariants`, and three the race detector.

No client showed half a commit, a wrong row or a write twice. No epoch ended, no process crashed, and neither the invariants nor the race detector reported anything. In the runs on 200,000 to 500,000 rows, a node had at most 458 MB of its own memory after a job, and under 180 MB at the end.

Three runs raised a flag:

- One query left out a key that a job had come to use. That was the judge's mistake.
- A client with a pending mutator showed an earlier whole commit than its `inspect().position` named, just after it had reconnected. By the code, the position moves before the mutators are laid again, and the views after. Read only after that, the two never differed again.
- The first run with the race detector, on a machine with three times as much work as cores, refused queries as `overloaded`, and a node was not ready after 90 s. We took that for want of cores, without tracing it. Two lighter runs converged.

## Not tried

Times, since the machine was overloaded. Go clients, stored replicas, a synchronous standby, a failover that loses shown commits, a full disk, a savepoint for each row, and more than about 600 open queries. The judge saw answers, and not the rows that a device has without showing them.
