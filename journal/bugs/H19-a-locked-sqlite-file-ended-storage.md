# H19. A SQLite file that was locked for a moment ended a client's storage

**How it showed.** Two processes with different users shared one file, as docs/storage.md allows. Within a few writes one met "database is locked", and kept its writes only in memory from then on.

**Found by.** A tester of the clients.

**Cause.** The driver did not wait for locks, and a client takes any error of its storage as final.

**Fix.** `sqliteStorage` runs a statement again, for up to 30 s, while the file is locked. That is safe because every transaction that writes begins with `BEGIN IMMEDIATE`. It also repeats a logout's checkpoint, which reports another connection's read
in its row and not as an error, and so used to leave the user's data in the write-ahead log. SQLite's `busy_timeout` was not used: with a synchronous driver it stops the thread, and another connection of the same process could then never let go.
Only the attempt to take a file out of WAL mode does not wait, since any open connection prevents that.

**Tests.** packages/client/test/shared-file.test.ts.

**Cost.** A lock that is never given up now holds the client for 30 s before it goes on in memory.
