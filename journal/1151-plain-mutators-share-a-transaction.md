# 1151. Plain mutators share a transaction

## The problem

After [1072](1072-writes-that-share-a-transaction.md), mutators reached 0.04 of pgbench, against a bound of 0.15. With three cores for Postgres and one thread for the backend, that bound allows about 570 µs of Postgres and 190 µs of the backend for each.
We sent a trivial mutator's statements one by one, and read the processor time of Postgres's process around each. The machine was busy.

| statement | µs |
|---|--:|
| the count of the catalog's reads, in its own transaction | 120 |
| `BEGIN`, settings and `levada.claim` | 537 |
| the mutator's `UPDATE`, unprepared | 243 |
| restoring the role | 88 |
| the cursor that checks for migrations | 163 |
| `COMMIT`, with the seal's trigger | 208 |

Under load that came to 1,110 µs, and the backend took 840: a quarter for the stack traces by which it finds work that was not awaited, and most of the rest for a request and three round trips. The node took about 300.

## Options

| option | |
|---|---|
| Trim each statement | We estimated 830 µs at best. Not built. |
| Prepare the statements | A named statement outlives a migration, and a pooler's connection. |
| Send a commit together with the next claim | It saves a round trip for a queue, and nothing for a crowd. The driver does not say which of the two failed. |
| Let any mutators share a transaction | Their SQL can leave settings and locks, and a call to another service would hold everybody up. |
| Let those share that cannot tell | Chosen. All but the `UPDATE` is paid once for a group, and no check is dropped. |

## The design

The backend watches each run. It is **plain** if it uses only the operations of `tx`, at most 16, and at each turn has either returned or begun another. Node's hooks also tell whether it has made a timer or a socket, or left a promise pending.
After 16 such runs, the backend says so in its answers. The node then groups that mutator's calls as it does row writes, with one ticket for all. An older backend, or one in another language, never says so.

The transaction is still `REPEATABLE READ`, and the mutators run in it one after another. Its end checks for migrations and the seal, and that each written table is inert and has no say in sessions.
Like a batch of rows, it only ever saves. A run that strays cannot be stopped, so its connection is closed under it. Every write then runs by itself, and that mutator is never plain again in that process.

A plain run needs no stack traces: they only tell the app's pending promises from a library's, and here any pending promise ends the attempt.

Row writes on tables with triggers now form groups too. The boundary that ends each write of one client's batch, `levada.next_write`, does as well between clients. A failure now puts only its own client out of groups. ([1155](1155-where-sharing-was-unsafe.md) takes these groups back.)

## What each change gained

Single runs of `lab/ceilings writes -rows 600000 -seconds 4`, with 500 users, on cores that were kept free of a busy machine. pgbench varied from 26,000 to 35,000 updates a second.

| | writes a second | share of pgbench | Postgres, µs each | a queue of 10,000, s: Go; TypeScript |
|---|--:|--:|--:|--:|
| mutators, from 1072 | 1,250 | 0.04 | 1,700 | 25; 22 |
| in groups, with marks in a private field of each promise, since a `WeakMap` took a fifth of the backend | 4,300 | 0.12 | 329 | 4.8; 6.0 |
| eight groups at once in place of four, and a hook in place of asking each promise | 5,100 | 0.20 | 373 | |
| … with serial ids | 5,200 | **0.12** | 328 | 5.3; 10.0 |
| through Drizzle, which is never plain; the handler's own promises take no stack traces (770 before) | 1,070 | **0.04** | 1,551 | **21.1** |
| rows with a trigger, in groups (6,000 before) | 15,500 | 0.47 | 162 | 1.4 |
| rows with serial ids, whose results one statement keeps for a whole group (14,900 before) | 20,400 | **0.33** | 117 | 1.2; **6.2** |

A second run of the mutators gave 4,900 a second, or 0.21 of a pgbench of 23,600. Against pgbench's best run, 5,100 would be just under 0.15.
With Postgres over 2 ms away, a drag by mutator settles in 76 ms at p99 from Go, 20 from TypeScript, and 64 through Drizzle.

## The TypeScript client's queue of serial ids

At each patch it rebuilt tables of up to 20,000 real ids, and printed and parsed each pending write. It now keeps the last 500 and those that pending writes name, and reuses the row of a pending insert.
Side by side on the busy machine, three pairs of runs took 4.7, 4.8 and 6.1 s in place of 8.1, 9.1 and 11.7. The bound of 2 s is still missed. The first half alone gained nothing that we could measure on quiet cores (6.0 s against 6.2).

## What is left

- The client still takes back and replays its whole queue for each 256 writes that are settled.
- An insert with a serial id updates its ledger row twice, and adds a row to `levada.made`. pgbench does one insert.
- An ORM's SQL could do anything, and we do not judge it by its spelling.
- H15's test has mutators that each wait 5 ms. Only running one client's mutators side by side could pass it, and then one could ask another service before the write ahead of it was saved. We keep the order.
