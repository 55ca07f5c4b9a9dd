# What a mutator costs

## The problem

A mutator with an ORM has a transaction of its own, which also claims its write in the ledger and checks for a restore. Its floor is the same Drizzle transaction behind the same HTTP server, without Levada.
`lab/ceilings writes -mutators -drizzle` now measures both. We had 0.11 of that floor before [a connection got one owner](2090-a-mutators-connection-has-one-owner.md), and wanted 0.35.

Our first reading was 0.34, and wrong. The floor ran in the process that had just run mutators, where Node 20's `AsyncLocalStorage` slows every promise. In a process of its own the floor is a fifth quicker.

## Where the time goes

Postgres spent 1,000 µs on a write, against 190 µs for the floor. No function stood out in a profile: PL/pgSQL sets up each expression again in each transaction, and a claim has about a hundred.
Against a stand-in for Postgres, the handler's JavaScript adds only 60 µs to Drizzle's 30. The rest of Node's time is its sockets and the driver.

The times of functions are from `track_functions`, in single runs on a busy machine. The changes in Node were not timed apart.

| change | before | after |
|---|--:|--:|
| The seal is read in one statement, and the database's id by the planner. | 93 µs | 51 to 61 |
| The check at the commit has no wrappers around its query and its probe. | 224 | 130 to 143 |
| A result without ids is not matched to the device's rows. | 141 to 156 | under 40 |
| A list of 200 unacknowledged results is scanned once, and printed only near its bound. | 471 | 221 |
| The report and the `COMMIT` share a message. After an error, one more statement asks whether the transaction is still open, and so whose the error is. | 4 round trips | 3, as the floor |
| The claim returns one column. A ticket's hexadecimal no longer passes for a long number, which had every request parsed three more times. | | |

Postgres, Levada with the backend, and the clients had three, three and two cores of a shared machine. The runs alternated.

| share of the floor | before | after |
|---|--:|--:|
| 4 s each, without the two changes for results | 0.27, 0.20, 0.19 | 0.31, 0.33, 0.37 |
| 10 s each, with the other cores busy | 0.26 | 0.33, 0.33 |
| one client's queue of 10,000, in those runs | 26.7 s | 21.1, 21.4 s |
| three runs on another, idle machine, from `ac0e5b5a` to `f28feb8e` | 0.44 to 0.46 | 0.50 to 0.55 |

So the share depends on the machine: it passes 0.35 on the idle one, and misses it in most runs on the shared one. Row writes were unchanged: 0.27 to 0.30 of pgbench before, and 0.30 to 0.31 after, with clients that were short of cores.

## Not built

| option | why not |
|---|---|
| A second, flat claim for the common ticket. | By the profile it would save about 200 µs of 800, and it is the next step. It would state each check for restores twice. |
| Restore the connection's role after the commit, by `SET`. | It saves 38 µs. But its failure cannot be told from the commit's, and would leave a mutator's role in the pool. |
| Make the ORM once, and find its mutator by the async context. | Another API, for about 10 µs with a small schema. |

## A slow write in a shared transaction

Each statement could take 250 ms, so one write could delay 31 clients for seconds.

| option | verdict |
|---|---|
| 50 ms for each statement. | A write of nine operations still delays the others nine times that. |
| The node cancels at a deadline. | A late cancel could end the wait for a standby, and the commit would pass for confirmed. |
| **Before each operation, the statement's limit becomes what is left of 50 ms.** | Chosen. For a client's first operation, the statement that sets its claims does that too. |

The statement that runs out of time need not be the slow one, so nobody is blamed. All members stay apart for twenty times what it took, and whoever is slow alone too goes on staying apart.
A mutator's statements are round trips, so it has 250 ms, after which its next operation ends the shared transaction.

## A transaction that awaits an outside part

We tried again to refuse that mistake at once (MU1). To let the waiting call in is exact only while the transaction has done nothing. After that it could see the transaction's settings, or lose its update.
To know that the transaction awaits that call, and no service, needs the graph of promises that we stopped following. It stays open.
