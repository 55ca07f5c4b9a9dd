# 2090. A mutator's connection has one owner

**Problem.** A mutator commits together with its entry in the ledger, so its ORM gets a pool whose connections are all the same one.
We imitated separate connections on it. We read SQL for locks and for the names of settings, followed promises with Node's async hooks, and read stack traces to tell the app's helpers from a library's.
That was 988 lines, and each better guess left a narrower bug. Transactions that ran at once lost an update if a function took the lock. One waited for itself behind a timer. A setting outlasted its transaction if a function computed its name. A bundled library held every commit for 2 s.

**Decision.** Imitate nothing. A transaction inside a mutator is a savepoint that owns the connection until it ends, and every other call waits.
That needs one fact which only the caller has: whether a call is made inside the transaction. `ormOf` and `transaction` put each callback in an `AsyncLocalStorage` scope, and so know.

| question | options | choice |
|---|---|---|
| A call arrives during a transaction that has no scope, as with a bare pool. | Let it wait, and give up after half the timeout. The prototype did, and a missing `ormOf` showed only after 10 s. Or run it inside, where a rollback silently undoes it. | A call that was made before the `BEGIN` was answered cannot be inside, and waits. A later one may be, and is refused at once. So `Promise.all` of transactions still works on a bare pool. |
| What does a refusal do to the write? | Reject it, and lose users' work in an upgrade. | The write waits for a release. The log names the fix, and the test kit throws. |
| Which of the waiting calls goes first? | The oldest. A transaction then deadlocks if it awaits a cached query that another part began a moment after it. | Plain calls, for as long as they keep coming. Only then does a transaction begin. |
| How do its settings end? | Find their names, which cannot be complete. Or roll back, which loses the rows. | `RESET ALL`. Names are needed only for what is set again: the mutator's own settings and Levada's. |
| `RESET ALL` outlasts the commit, and takes the pooled connection's settings. | Close the connection after each such write. Or replay the pool's hooks, as the prototype did: a `PREPARE` in one fails, and a wrapper around the pool hides them. | Read the connection's settings once, when it is first lent. Record the hooks' `SET` and `SELECT` statements on a stand-in, for names that nothing mentions. |
| Which settings does a deferred trigger see? | A table of marks had the commit exchange settings between triggers: 72 lines of SQL and 129 of TypeScript. | The app's triggers run at each inner `BEGIN` and `COMMIT`. Rows that must balance can no longer span one. |
| What does the commit wait for? | Promises that look like the app's helpers. | The mutator, and the calls already made. Kysely on a plain pool does the same ([script](../lab/plain/unawaited-work.sh)). |

**What the real libraries showed.**
- Prisma collects the calls of one tick and sends them from the first caller's context, so a `findUnique` could land in another part's transaction. It has no option against that. Each turn gets its own collector, through a private field. A test fails if that field moves.
- Prisma gives up on a transaction that takes 2 s to begin. So the turn is taken around the whole call, and not at its `BEGIN`.
- Drizzle's nested transactions are savepoints on one connection, and undid what ran beside them. They get turns too.
- Kysely's controlled transactions have no callback, and so no scope. They work through their own object.

**Shared transactions.** The hooks also told whether a mutator had left work running. That no longer matters, since its `tx` is closed before the next mutator begins.
A mutator that waits for anything but `tx` is found without hooks: at the event loop's next task, it has neither returned nor a call running. It runs no SQL, so it can leave no setting. Each gets its own claims, and only mutators of the handler's own level share.

**Numbers.** Milliseconds for a write, one at a time, with the handler called in the test's process. These are three alternating rounds of 200 on a busy machine.

| the mutator | before | after |
|---|---|---|
| one Drizzle insert | 4.9, 5.3, 4.8 | 3.7, 3.6, 3.4 |
| the same in a transaction | 13.6, 13.9, 13.7 | 14.0, 15.1, 14.5 |

A queue of 1,500 mutators that run SQL took about 3 ms for each, and 4 ms if each returned a value. A queue whose mutators wait for another service takes the sum of those waits, [as in any backend that keeps order](../lab/plain/ordered-queue.sh).
A backend of `cfea3f0c` that needs the table of marks now gets an error of Levada's own. We ran that build: it answers 503, so the write waits.

**What is left.** A transaction can await a promise from outside it that first waits for a timer or a request. Nothing tells that from a slow service, so it is refused only after half the time left.
