# 2410. Trying the mutator runtime

Somebody who had not written [2090](2090-a-mutators-connection-has-one-owner.md), [2091](2091-the-app-chooses-its-isolation.md) or [2130](2130-a-new-row-has-a-label.md) used them through a real node and real clients, and checked the rows in Postgres.

## What held

| trial | writes | result |
|---|--:|---|
| Random mutators in Drizzle, Kysely and Prisma at each level: parallel and nested transactions, timers, locks, caught errors, row-level security, deferred keys and triggers. The same programs also ran on a plain pool. | 687 | Every row, tenant, user and role was as expected. |
| Twenty users' row writes and mutators with `DEFAULT auth.uid()`, a policy and a deferred trigger. 75 transactions were shared. | 3,702 | No row had another's claims. |
| A ban at four points of a mutator that may leave the banned team, at each level. | 240 | The 192 banned ones never committed, and the others did. |
| Edits by temporary ids after the backend had read other rows, with the client and the backend each of this release or of `cfea3f0c`. | 360 mutators | No edit reached another row, except 10 where both were old. |

## A repeated conflict passed for the mutator's own change

Ten clients either added 1 to a row with `tx.read` and `tx.upsert`, or moved its amount elsewhere and deleted it. A plain writer did the same. At `READ COMMITTED`, **278 of 1,216 additions were lost**, and 313 of 1,508 writes were rejected. The stricter levels lost nothing.

A row can differ from what was read for the mutator's own trigger or cascade. So a row that was read alike in a third run was let through. But all who wait for the lock of a row that is then deleted read "missing", run after run.

| option | verdict |
|---|---|
| Never let a difference through without a row lock. | A role that may only delete takes none, so its own cascade would make it wait for good. |
| Ask Postgres who made the change. | A row that is gone has no writer to ask about. |
| **Let it through only under a lock held since the read. If the same conflict comes twice, lock the table first.** | Chosen. The repetition decides only when to lock, and never what is saved. |

Such locks share the budget of the stricter levels, a tenth of the time. So a mutator that always needs one is slow: 20 took 3.7 s, against 0.6 s for a role that may lock rows.
One that has no right to lock the table either, and reads a change of its own which it then rolls back, waits until it gets that right.

The rejections all said that a trigger had skipped the row. In truth another writer had replaced or deleted it between two of our statements.
A delete now tries again if the key has another's version. If the row was read, it takes only the version that was checked, which also protects a role that cannot lock it.
An upsert locks the row that it meets. One of only a key cannot, so it asks whether the table has a trigger that could skip. Beside such a trigger, no row and no error can mean either.
It then goes back to a savepoint and makes a plain `INSERT`, which tells the two apart: only a trigger can make that write nothing. Running the whole mutator again would have been a guess at how often a race can be lost.

Afterwards, 2,537 additions lost none, and none of 5,463 writes was rejected.

## Smaller finds

- An app's own loop that retries on SQLSTATE 40001 kept the snapshot that had lost, and ran until the timeout: about 1,000 times in 6 s, in each ORM. No transaction now begins in a run that must be repeated.
- Two of Kysely's `connection()` at once shared one session's tenant and advisory locks. They now take turns.
- A callback given to the pool was never called. It is now refused at once.
- A transaction that awaits an outside part behind a timer is still refused late. It looks just like one that waits for a slow service, and to run the outside call inside it would give that call its settings and its rollback. It is now on the list.

## The bugs that left the list as plain Postgres

| bug | verdict |
|---|---|
| TC1, N5 | The script shows all of it. |
| WR4 | The script and the test had only a dropped column. They now have renames, tables and functions too. |
| FV1 | The script had only an expression. It now has a function and a trigger too. |
| H15 | The script explains only the waits. A queue of 10,000 inserts took 8 s in plain transactions, 46 s as mutators that run SQL, and 63 s if they returned the id, in one run each on a busy machine. That is back on the list. |

The test of a ban that is a new row had come to cover only backends that look again. It now covers both kinds, and both pass.
The upsert onto a hidden row beside a `RULE` compared only a code. It now also asserts that free and taken values get the same message.

**Not tried:** kills of the backend or Postgres during these trials, a pooler, runtimes other than Node, and labels in Go or from a backend in another language.
