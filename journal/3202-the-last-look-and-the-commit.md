# 3202. The last look and the commit

## The problem

No lock holds off a ban that is a new row. So a write judges its rules once more, just before it commits. A node sends that look and the `COMMIT` in one message. A backend sent two, and could stall between them for 20 s (MUT3, MUT9).
It had done so because the node must be told which statement has failed, and a driver keeps no result of a script that fails.

## Which step has failed

The first run sends the plain script. If that fails, the mutator runs again, and must then tell. Only the last option was built.

| option | why, or why not |
|---|---|
| Rehearse the steps one by one in a savepoint, and then send the script | The deferred triggers run twice, and the rehearsal has the turn across round trips. |
| Put each step in a savepoint, and note its number in a setting | After an error the earlier steps keep their locks, and so the turn, until the next message. |
| **A notice after each step** | The driver passes notices on though the script fails. The error ends the whole transaction, and frees the turn at once. |

## Triggers that can only run in the commit

The look is run after the deferred triggers, which `SET CONSTRAINTS` runs early. A few fail that way, and a mutator then had its look before them (K-30).

| option | why, or why not |
|---|---|
| A trigger that queues itself until it is the last, as a row write has | The check of a mutator's tables is such a trigger already. Each would queue itself behind the other for ever. |
| Lock the tables of bans, as at `repeatable read` | Every broken deferred key leads to such a run, so any user could stop the writers of those tables. |
| **A cursor `WITH HOLD`** | Postgres runs its query inside the commit, after all deferred triggers. A volatile function there sees the latest commits, with the backend's own rights. The node makes the step, so older backends have it too. |

## What is left

A write whose own trigger lifts a ban that has committed meanwhile still passes (MUT12). [A fix was built and undone](bugs/W100-a-trigger-lifted-the-ban.md). We thought through two more, and built neither:

- Run again if the write has deleted or updated rows of a table of bans while others committed. A trigger that always does so, as one that counts in a project's row, would never be saved on a busy database.
- Compare the number of rows that it has changed with the number whose first version it could see at its start. That scans the table, and a row that is changed twice never matches.

Both need a lock on the table as their last resort, which is what broke the earlier fix. The bug is listed again, with its test.

A third needs no lock, and is not built either: a row trigger on each table of bans could keep the rows that a write deletes or updates, for its last look. That puts a trigger on every write of the app's own to those tables, and into their dumps. It sees no `TRUNCATE`. And the look would have to tell a ban that committed meanwhile from one that the write made itself, under rules that join such tables.

A user who may delete a row and insert it again can reset its columns, and no rule guards the rows that triggers and cascades change. Both are what the rules say, and stay limits.

## The test of the kind

packages/server/test/revocations.test.ts stops the backend's link before a random message, or before the commit, and commits a ban or closes the board. The write must be `forbidden` just if that revocation did not have to wait. Before every message, the turn must be free.
