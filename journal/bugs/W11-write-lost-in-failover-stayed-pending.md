# W11. A write that only the old primary had stayed pending for ever

**Found by.** The review of b9051ec.

**How it showed.** A commit's wait for the synchronous standby was cancelled, so the node took the write for done. The failover lost it, and kept the epoch and the socket, so the client never sent it again.

**Cause.** A node forgets a write once Postgres has it, and a client sends writes again only on a new socket.

**Fix.** A node remembers the id of each socket's last write. When it follows Postgres into another run, it looks all those up in the ledger with one query, and closes the sockets whose writes are missing. Closing every socket that had written would have made an ordinary restart disconnect clients.

**Test.** `TestAWriteThatWasLostBeforeItsDeliveryIsSentAgain`, `TestOnlyASocketWhoseWriteWasLostIsClosed`.

**Cost.** A map entry for each socket that has written.
