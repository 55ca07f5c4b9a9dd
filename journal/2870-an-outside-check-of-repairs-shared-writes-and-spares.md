# 2870. An outside check of repairs, shared writes, spares and placement

Somebody who wrote none of these read their code, and then tried them on the real programs.

## A hole in the repair's proof

[2760](2760-a-repair-costs-what-changed.md) looked a suspect key up only among rows older than the horizon, since a recent row "was found on its page". That holds for a row that the copy *lacks*. A row that the copy *has* can be recent too, on a page that the WAL does not name:

- `VACUUM FULL` gets its id before its lock. While it waits, a later transaction writes a row, which it then moves. If a third transaction has kept the horizon between those two ids, the table counts as steady and the row as recent. Its records name the old file.
- A frozen row keeps its `xmin`, which seems recent again four billion transactions later.

A delete of such a row that is rolled back in the gap made it a suspect that nothing accounted for, and every copy lost the row for good. A scan would have found it.
`TestARecentRowOnAPageThatTheWALDoesNotNameOutlivesAnAbortedDelete` stages the first case, and failed. The lookup now ignores a row's age, so step 4 no longer rests on step 2.

The other steps stood. One doubt is left: leaves are told apart by their files' numbers alone, and two tablespaces can have the same number once OIDs have wrapped around.

## Spares that never tried one node

A client's failed spares go one, two and more places along its list. [Placement](2700-placement.md) put the client's second node in the first place, and so the next address was in none.
With three nodes, half of all clients thus dialed only their second node, however often that refused. Both clients had this. The second node now moves to the front, and nodes that the client has just left go to the back.

We killed the spares' node, and froze the clients' own 0.3 s later. The longest waits for an update, of 60 TypeScript clients:

| | before, in three runs | after, in two |
|---|---|---|
| a client that writes | 8.1 to 8.6 s | 2.6 to 2.7 s |
| an idle one | 8.6 to 10.5 s | 4.5 to 4.7 s |

**Open, as SP7.** If both nodes freeze together, nothing tells an idle client, which waited for up to 14.6 s. Promise 34 allows that only if its node is healthy. Only frequent heartbeats would end it.
Even a client that writes then waits for 7 s, as it gives each silent node its turn.

## What held

Each trial had three nodes, three log servers and a proxy on each link. The machine had two to four times as much work as cores, so the times are upper bounds.

**Repairs (37, 106),** on Postgres 15, 16 and 17, with a synchronous standby. Eleven tables had keys of eight types, each kind of replica identity, two levels of partitions, a cascade and values in TOAST.
Six sessions ran deletes, changes of keys, upserts, `MERGE`, `COPY`, savepoints, rollbacks, and long and prepared transactions, beside `TRUNCATE`, `VACUUM FULL`, `CLUSTER`, `REINDEX` and new columns.
The faults were a dropped slot, a failover, either again during a repair, a rewrite during one, the scanner's death, and nodes that were down or behind.
After each of 36 faults, four clients that had stayed and a new one on each node were compared with SQL in all rows, 3.3 million in all. None differed. The WAL was read 40 times, and nine repairs scanned instead and said why.
A build that ignored `COPY`'s records failed this at its first gap. Twice Postgres could not decode a commit amid the rewrites ("could not map filenode"), and the tailer gave up its slot, as documented.

**Shared transactions and the backlog (1, 2, 19, 20, 86, 99, 101),** on Postgres 16 and 17. A hundred clients wrote at any time, and new ones kept coming. Postgres crashed, also twice and with a node, failed over, lost its answers, and was restored.
Of 57,858 writes, 11,524 shared a transaction with another client's, 180 of them as a client's first. None was applied twice or out of order. Defaults and checks saw their own writer's claims, and no row whose default took `now()` shared a transaction.
Each of 2,225 bad writes had its own rejection. Only the restores held writes, 5,578, and no write that had seen a lost commit was applied. In one run the check's own backend, which it did not use, crashed while its packages were being reinstalled.

**Spares and placement (34, 102, 104, 105),** with 48 users, six of them in three tabs, directly and behind HAProxy.

| fault | longest wait for an update |
|---|---|
| a node is killed | 0.7 s |
| a node freezes, or loses all its links; also just after its leading tabs have closed | 2.0 to 2.3 s; 3.2 and 4.0 s in two runs |
| a node stands still for a second, three times | no socket was lost |
| only the path breaks | 2.1 to 3.6 s if the client writes, and 14.8 s if it rests |
| the nodes lose each other's pulses | nobody moved |
| a rolling restart | nobody was disconnected |

No spare got a row. A logout closed the spare, an expired token got no later commit through one, and lowered claims held after a move. Once, behind HAProxy, 14 clients changed sockets without an error during the standstills; we did not find what had asked them to.

**The Go client** went through two runs of the lab with 2,000 clients: `lose-slot,failover-postgres+pause-node`, and `stall-node,pause-node,kill-node,rolling-restart` with expiring tokens. The checker found no violation.
`make upgrade` from `cfea3f0c` had no problem in 748 writes. Its longest wait was 23.5 s, as [2761](2761-an-upgrade-is-a-lost-slot.md) says.

## The checkers since `ed169616`

None has become less strict for what it judged before. The probes that the lab now skips could only have excused a wait.
It does not judge which rows a device shows of a list that totals choose, while those totals are the device's own guess. That feature is new.
Of the promises, only 34 became weaker, as planned. SP7 goes beyond that plan.
