# 1072. Writes that share a transaction

## The problem

After [1071](1071-postgres-own-caches-count-the-migrations.md), a row write still cost Postgres 327 µs, against pgbench's 69. Its `UPDATE` was 45. The rest was the ledger, the seal, the commit and five statements.
One client's queue went at one round trip and one commit for each write.

## The design

**An attempt that only ever saves.** Waiting writes are first tried together. After any failure they run one by one, on the path that existed, and only that path rejects or retries. So no verdict, and nothing that a stranger could learn, has a second implementation. After a commit in doubt, the ledger calls each a repeat.

**A client's batch** has up to 64 writes, or about 50 ms of work. One claim takes all their ids. To the rules it is one write of many operations: each is judged in its turn, and what they rely on is judged again at the end.
Judging at the end of each write would have let a ban that commits during the second write miss the first.

Between two writes, `levada.next_write` checks the deferred constraints, defers them again, and resets all settings. `SET CONSTRAINTS ALL DEFERRED` alone would also defer those that are initially immediate, so these are named.

**Inert tables** have no trigger, cascade, rule or default that runs the app's code. A prepared statement checks that as it is planned. Such a write needs no boundary and no test for a skipped row, and an update's check goes into its `WHERE`.

**Groups.** A client with one write at a time gains nothing from a batch, and by our estimate would have stayed near 0.3 of pgbench. So short batches of different clients share a transaction too, if their tables are inert.
A group is whoever arrives while its first member waits for a connection, so an idle node adds no delay. A group waits 20 ms for a lock. A client whose write then fails alone stays out for 10 s, and the size of groups halves at each failure.

**Mutators** keep a transaction each, since their code can see anything. They share a request, which an older backend ignores.

## Wrong guesses

- We ran the app's deferred triggers between writes, as the constraints are. The black-box check has one that stamps each commit, and remembers that in a local setting: it would have stamped one commit many times. An app can do the same, so such a write now keeps a commit of its own.
- We tried a single write hopefully before we knew that its table had triggers. A test that counts a trigger's runs caught the extra one.
- We tested a table for triggers only before changing it. `CREATE TRIGGER` lets that test pass and holds up the change, so a batch that had waited for it called skipped inserts saved. The test is now repeated under the change's own lock.
- The lab's checker took each saved write's rule to hold in some version before its commit. A write can now rest on an earlier one of the same commit, so the checker leaves just those undecided.

## Limits on users

`writes_per_second` was 800, below 14 users who drag. It is now 20,000, and the node's limit on reading messages binds before it. What protects Postgres is its connections: a user who keeps one for over a twentieth of the time shares three quarters of them with all such users.

## Figures

Single runs of `lab/ceilings writes -rows 600000 -seconds 4`, with three cores for Postgres and three for Levada. Those cores were kept free, but the machine was busy, and pgbench varied by a factor of two.
The WAL was in memory, so a commit cost no wait. That favours pgbench, which commits each row. "Before" had `-unlimited`; the rest has the default limits.

| 500 users | writes a second | share of pgbench | Postgres, µs each | a queue of 10,000, s: Go; TypeScript |
|---|--:|--:|--:|--:|
| one cell, before | 4,700 | 0.12 | 614 | 6.8 |
| one cell | 22,000 | 0.52 | 77 | 1.1; 2.0 |
| a rule with a subquery | 12,000 | 0.49 | 201 | 1.6; 3.0 |
| one row for all | 25,700 | 0.72 | 56 | 1.0 |
| serial ids | 14,900 | **0.25** | 140 | 1.2; **7.8** |
| a table with a trigger | 6,000 | **0.22** | 444 | 1.4 |
| mutators, before, on two shared cores | 235 | 0.01 | 7,900 | about 110 |
| mutators | 1,250 | **0.04** | 1,700 | **about 25; 22** |
| … with serial ids | 1,400 | **0.03** | 1,600 | **about 25** |
| … through Drizzle | 770 | **0.02** | 2,000 | **about 30** |

The mutators' queues are scaled up from 100 to 4,000 writes. Thirty users who drag settle in 101 ms at p99. With Postgres 1.6 ms away a drag by mutator keeps up, at 38 ms from Go and 19 from TypeScript.

Groups are what a table with a trigger lacks. The TypeScript client's queue of serial inserts goes to its own bookkeeping of ids, which it rebuilds at each patch. Mutators fill the backend's one thread.
