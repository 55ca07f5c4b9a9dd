# A write in one round trip

A write claims its id, checks its rule, changes rows and checks again. Each step depends on the one before, so the plain
way is a round trip for each, five for one update, with the ledger's row and the app's row locked throughout. A node has half a
core for writes and everything else, and a node that freezes between two steps would hold those locks.

So the decisions moved into Postgres. `levada.expect(verdict)` raises an error unless the verdict is "ok", and every check is a
statement that calls it. The node sends all the statements and one Sync, with no BEGIN. They are then one transaction, which
commits at the Sync or is rolled back at the first error, and a deferred constraint shows as an error after the last statement.
A rejection costs a second round trip, to record it, and a line in Postgres's log.

| one update with a subquery rule; loopback, no fsync, a busy shared machine, three runs | node's CPU | time |
|---|---|---|
| BEGIN, each statement, COMMIT (a trial patch, not kept) | 86 to 109 µs | 254 to 273 µs |
| one pipeline (e049786) | 64 to 87 µs | 165 to 204 µs |

The saving is smaller than I expected: a quarter, not four fifths. On loopback most of the cost is waking a goroutine, not the
extra system calls. The better reason turned out to be that no lock is held across a wait for the node, unless a write is too large
for the socket's buffers.

Building the SQL afresh for each write takes 9 µs and 83 allocations, so there is no cache of compiled writes. Values are always
arguments, and each connection prepares a text once. We keep that cache ourselves, because pgx drops a batch's prepared
statements after any error, and here an error is how an ordinary rejection ends.

A connection is lent first come, first served, and a socket has one write in flight, which makes sockets take turns. A write
waits for a lock for at most 500 ms and then queues again, for only half of the connections. So a row that the app keeps locked
cannot stop the writes to other rows.

Rejections stay in the ledger's row until the client acknowledges them. To bound the row we could drop the oldest, but a client
would read a missing rejection as "saved". At 512 the node refuses to record another and closes the socket.
