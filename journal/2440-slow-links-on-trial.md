# Slow links on trial

[Rows that travel ahead of their patch](2300-a-slow-link-always-makes-progress.md) lie on the path of every answer, so somebody who had not written them tried them.

## The trial

Three nodes served real clients through a proxy that throttled each to between 30 KB/s and 8 MB/s, and cut its sockets at random bytes. They were TypeScript clients on SQLite, Go clients with a file, and one TypeScript client of `cfea3f0c`.
They opened and closed lists of up to 2 MB, with column families, rows of over 40 KiB, relations and aggregates. They also wrote, reloaded, changed their claims, were banned, and logged out as another user signed in.
Meanwhile rows and memberships changed, nodes were killed or drained, and rules and columns were changed.

A deferred trigger numbered each commit in a synced row, and kept every version of every row. So each look at a client was compared with Postgres at the version that the client showed:
a complete answer had to be equal, any other row readable and current, and each settled write present. With the version off by one, the checker failed within two seconds.

Nine runs made about 24,000 such looks, with 2,200 cuts, 66 nodes stopped, 43 changes of rules and 36 of columns. No client showed a wrong answer, no file had a row after a logout, and every query completed.
Two of them flagged an answer under former claims. The checker had taken one client's settled write as proof that a second client of that user had the new claims too, though that had its own socket.
With the sockets traced, the flag came again for such a client, and a run without that assumption raised none.

## What it found

1. **The Go client took half a frame for a whole one.** Two of some 450 cuts ended in a bad patch, and so in a load of all rows. The WebSocket package takes any `io.EOF` for the end of a message, and a stream gives that if it ends just where a read begins.
   Parts made that likelier, since each has several such places in 4 KiB. The client's stream now ends with `io.ErrUnexpectedEOF`. In the next 600 cuts there was none.
2. **A load was charged for less memory than it held.** Its rows are one allocation, and a map has their places, but only the unsent rows counted. In a test, a client that stopped answering near the end was charged 0.1 MB for 2 MB.
   The user's budget does not cover that, since the rows may leave the query meanwhile. All of it is now charged until the last row is sent. It is not charged beyond that, or the charge could hold back the patch that frees it.
3. **`status.progress` outlasted its client**, after `close()` or `logout()`.

Forty sockets of one user that never answered, and kept opening queries of 8 MB, held a node's heap at 110 MiB. Forty that forged their answers and never read held it at 15 MiB.

Sockets that live for under a second do make progress, but the client backs off for up to 5 s between them, as from a failing node. That stays.

## Not tried

Browsers, IndexedDB and a change of the leading tab; TLS; mutators and pending updates of rows that are loading; a restore during a load; and lists near the limit of 1,000,000 rows.
