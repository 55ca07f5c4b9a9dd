# 1460. The first steps of a restore

**The problem.** [The seal](0900-seal-the-identity.md) notices a restore once a table has lost its key or become another object. Before that, the restore drops triggers and partitions, and writes were judged without them ([TP10](bugs/TP10-rejected-in-the-first-steps-of-a-restore.md)).

No rule on the catalog can mend that. After `DROP TRIGGER`, a restore and a migration have left the same catalog. The first must hold writes, and the second must not. Only their sessions differ.

**The choice.** Entry 900 gave up judging sessions, because a wrong guess ended a restore early or expired clients' ids. Here a session can only add a wait, which ends with the session. The seal and `levada resume` decide all else.

- With the event triggers, a session counts if it has the settings with which every dump begins, and drops something before it has created anything. That holds for `pg_restore` and `psql` alike, and not for migrations that follow a baseline from `pg_dump`. The session takes an advisory lock, so nothing is stored.
- No write is rejected while such a session lasts. None is saved once it has dropped a trigger, constraint, rule, policy or partition of a table that clients write.
- Without the event triggers, Postgres shows only the program's name. No write is rejected while `pg_restore` is connected to the database.

**Options that were weighed, and not built.**

- *Waiting for the operator after any such drop.* That is exact, but stops writes at ordinary migrations.
- *Waiting until the catalog has been quiet for a while.* A restore can pause for longer.
- *Waiting while the session that dropped something is connected.* A migration's connection can stay in a pool for days.
- *Without the event triggers, saving nothing while `pg_restore` is connected.* Loading an unrelated table would stop all writes.

**Undone in part.** The judgement by a session's settings [stopped writes without cause](bugs/FI1-a-session-was-taken-for-a-restore.md), and is gone. Only the wait for `pg_restore` stays, now also with the event triggers.
