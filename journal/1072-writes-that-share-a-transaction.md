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
- The lab's checker took each saved write's rule to hold in some version before its commit. A write can now rest on an earlier one of the same commit, so the checker leaves just those undecided.

## Limits on users

`writes_per_second` was 800, below 14 users who drag. It is now 20,000, and the node's limit on reading messages binds before it. What protects Postgres is its connections: a user who keeps one for over a twentieth of the time shares three quarters of them with all such users.

## Figures

FIGURES
