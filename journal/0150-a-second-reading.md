# A second reading

Engine, groups, views, queries, writes and the log were read by someone who had written none of them, looking for a wrong
row, a leaked one, a doubled write, or a way to stop a node. No wrong row was found. Two bugs were, both where one part's
defence met another part's assumption, and each got a failing test before its fix.

**Old claims could outlive their token.** The gateway stored a fresh token's expiry and then handed its claims to the
engine. That had been one step until the engine began to make users wait who compile much, in a refresh too. A user who
had lost a right could now send the new token, be slow on purpose, and go on getting rows by the old claims after they
had expired. The expiry is now extended only once the engine has the claims.

**A resume was quadratic in keys that collide.** Rows and routes use keyed hashes so that no client can make them collide,
but a resume looks keys up by the protocol's CRC, and compared a row with every key of its hash. Appending a CRC to some
bytes cancels it, so a client that picks its own ids can give them all one hash. With 20,000 such rows and a list of a
million keys, the hub's goroutine had not finished after 200 s. Keys of one hash are now in order, and the same test
takes 2.6 s in all (both on a busy machine).

**The engine's goroutines** had one test, in which nobody left. Now 200 clients join, replace each other, open, close,
refresh and are moved while the run ends, or while every read fails. It found nothing, with the race detector too. It
does fail if an abandoned opening keeps its snapshot.

**A way of counting had a hole.** The lab left hand-overs out of a recovery once the fault was undone, since they are
then misses of 60 s. But a miss is such a sample only outside the failure window, which lasts longer. One in between was
in neither figure: a client that was away for 18 s left a recovery of 3 s. Hand-overs now count for as long as the window
is open.

Seen, and left:

- The arena never hands a block to another size class, and budgets count blocks in use. A user who cycles through sizes
  can hold more memory than any budget says. A full arena ends the process.
- If `levada.ledger` is truncated, a write in that same tick is settled only by the client's next write or socket. [Mended since](0231-stricter-again.md).
