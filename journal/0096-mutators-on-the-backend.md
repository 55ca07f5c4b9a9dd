# Mutators on the backend

One function runs on the replica and on Postgres, so `tx.read` must mean the same in both. The backend turns a query into one SQL
statement, and runs the engines' corpus on text columns with an ICU collation, in a session with another time zone and date style.
The corpus found two differences at once: a claim inside an `in` list, and a pattern that ends in a backslash, which Postgres
refuses only if matching gets that far. Values travel as text both ways, so no driver turns a timestamp into a `Date`.

## Isolation

A mutator reads a row and then writes it; that is why it is a mutator. I had meant to default to `SERIALIZABLE`. Sixteen clients each
made 100 increments through the handler (3954e32), on a busy shared machine, one run each:

| level | each its own row: runs, time | all one row: runs, time | that row's count |
|---|---|---|---|
| read committed | 1,600 in 1.5 s | 1,600 in 2.0 s | **98** of 1,600 |
| repeatable read | 1,600 in 1.3 s | 16,076 in 11.8 s | 1,600 |
| serializable | 5,364 in 3.4 s | 15,517 in 11.0 s | 1,600 |

Postgres's own default loses 94% of contended increments, silently. Serializable ran writes that share no row 3.4 times each; the
tables were tiny, so its predicate locks probably covered whole tables, as they would in any young app. Repeatable read is the default,
and the others are an option. A hot row is still slow; `sql(tx, "… SET n = n + 1")` under read committed is the way out.

## Retry or rejection

A mutator can catch a deadlock and throw its own error, or catch a failed constraint and return, after which `COMMIT` rolls back without
complaint. So the verdict does not rest on what the mutator throws. The connection remembers its own errors: any that is about the moment
means retry, and an aborted transaction is never called done. Only a plain `Error`'s message reaches the user, since Postgres's can quote rows.

A hung mutator holds its client's ledger row, and the node's next try would queue behind it, until the pool is empty. After 20 s, before
the node's 30, the handler closes the connection, and Postgres keeps the same time in case the process is frozen.
