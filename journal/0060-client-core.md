# The Go client: a pure core, and answers that are simply run again

**The core.** Most of a client is timing: back-off, silence, token expiry, frames of a socket that was replaced. None of
that can be tested with real clocks without sleeping, and the random test (062) needs thousands of clients a second. So
`client/core` takes inputs with the time and returns effects, and `client` only dials, reads, writes and saves.

**Storing before acting** is one flag on the effects: save, then do the rest. It covers the client id, a write before it
is sent, the fact that it was sent, and a rejection before it is reported. The state is one value, so a write leaves the
pending list in the same instant as its rows arrive. I considered saving the replica lazily and the writes eagerly. That
lets a restart show an older version, in which a saved write is neither pending nor present. The price of the simple way
is the whole state written for each patch, which suits replicas of thousands of rows and not of millions.

**Pending writes** are edits of the replica itself, with an undo list. A patch undoes them, applies its rows with the
same list, compares the digest, and undoes those too if it differs. Queries see one layer of rows, not two.

**Answers** are not maintained incrementally. A replica is small, and a second incremental engine would be a second
place for the bugs that the first can have. A query is run again only if a row that came or went passes the row tests
of some part of it. `BenchmarkPatch` (700 rows, 20 top-50 queries with a join, one row changed; shared, busy machine):

| | for each patch |
|---|---|
| run every query again, with hash indexes rebuilt when their table changes | 1.76 ms |
| run only those that the row can concern | 0.37 ms |
| and answer a join on the key from the row map, with no index | 0.17 ms |

A result that comes out equal is not reported, so a write that was guessed right does not flicker when it is saved.

**Claims.** `{"auth": …}` in a query needs the claims that the rows follow, and the flag `claims` does not say which token
that was. So only one token is in flight at a time, and the node answers every one.
