# 552. Silent connections, and writes that cannot succeed

**The problem.** When a firewall forgot a connection to Postgres or to the mutator backend, a write on it waited out its timeout of 20 or 30 s. And a write that always timed out was tried for ever,
while its client's later writes waited behind it.

## A silent connection

| option | verdict |
|---|---|
| A short timeout | A write may honestly take 15 s. It would be cancelled and run again, for ever. |
| TCP keep-alives, or `TCP_USER_TIMEOUT` | A proxy that has lost the connection behind it still acknowledges packets. |
| Ask Postgres, on another connection, whether it is at work on the write | **Chosen** (`1f84203`). `pg_stat_activity` says whether a process is working or waiting for its client. |

An attempt with no answer after 2 s is looked up twice, half a second apart. If its process is gone or waits for its client both times, the node closes the connection and tries again. It also ends the process, which may hold
the lock on the client's ledger row in the middle of a transaction. Trying twice is safe, because the ledger takes each write id once. A silent request to the backend is sent again in the same way, unless Postgres shows that the backend is at work on it.

The watchdog's connection costs each node one more of Postgres's. It also gives the node's answer to "can I reach Postgres?" ([550](0550-a-node-that-asks-how-the-others-are.md)).

The tests (`5ea7dfc`) put a proxy in between that forgets its connections before a write, in its midst, and before its answer. Each write is saved once, within 5 s. A write that takes 4 s keeps its connection.

## Giving a write up

Rejecting a write loses what the user did, so an outage must never cause it, however long. A failure counts against a write only if whatever ran it is well otherwise:

- Postgres cancelled the write's own statement, or failed in it.
- The mutator timed out, while the backend and Postgres both answer.
- The backend answered with an error, while it ran another write. After a bad deployment it fails them all, and then they all wait.

After three such failures over at least 30 s, the write is rejected as `gave_up`, through the ledger like any rejection.

**What is left.** The count is in the node's memory, so it starts again when the client reconnects. A mutator that always answers 500 is never given up while no other write goes through that node.
