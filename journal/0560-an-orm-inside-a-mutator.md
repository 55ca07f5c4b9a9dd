# 560. An ORM inside a mutator

**The problem.** A mutator's backend half could use our four row operations and raw SQL, but not the app's ORM. An app that called its usual `db` there would write on
another connection, outside the transaction that advances the ledger, so a write that was tried again would take effect twice.

| option | verdict |
|---|---|
| The ORM opens the transaction, and the handler sends its own statements through an adapter for each ORM, as Zero does | Not built. The handler would no longer see every statement. It could not tell that a mutator had swallowed a deadlock, nor close the connection under one that hangs, and each ORM would need its own proof of the table in docs/writes.md. |
| The app's one `db` joins the transaction by itself, through `AsyncLocalStorage` | Not built. It is the most pleasant, but Prisma merges `findUnique` calls that are made in one tick, so one request's read could run in another user's transaction. |
| The handler keeps the transaction, and lends the ORM a `pg.Pool` that runs in it | **Chosen.** It is 40 lines with no code for any one ORM, and the same seven tests pass through Drizzle, Kysely and Prisma. |

**The price** is a new ORM object for each write. This is the median time of a whole write that reads one row, in ms, over 500 writes on a busy shared machine:

| tables in the ORM's schema | raw SQL | Drizzle | Kysely | Prisma | Prisma, one client outside the transaction |
|---|---|---|---|---|---|
| 2 | 4.8 | 5.0 | 3.7 | 5.4 | 3.8 |
| 100, of 13 columns | 2.8 | 3.4 | 3.3 | 19.4 | 4.4 |

Only Prisma with a large schema pays noticeably, about 15 ms. The process grew by 160 MB over those writes, and I took that for a leak of its query compiler's WebAssembly memory. It is not:
over 2,000 writes the memory outside the heap levelled off at 61 MB. Keeping a client for each connection would save the time, but then a statement that one mutator forgot to
await could run in the next user's transaction, where it now throws.

**An ORM's own transactions** send `BEGIN` and `COMMIT`, and Prisma does so unasked for a nested write. Making them savepoints looks natural, and is unsafe on one connection: if two
run at once, the rollback of one undoes the other's statements, and the write is still reported as saved. Running them in turn would deadlock code that uses the outer `db` inside one.
So they join the mutator's transaction, and a rollback fails the whole write, as in Spring's default propagation.

**Two faults came to light.** ORMs wrap Postgres's errors, so a rejection had lost the constraint's name; it is now taken from the connection. And a value that the driver cannot serialize
was taken for a lost connection, so its write was tried again for ever; it is now rejected.

I expected Prisma to need an engine that could not be installed here. Since version 7 its client needs none, and `prisma generate` downloads nothing. Older versions have not been tried.
