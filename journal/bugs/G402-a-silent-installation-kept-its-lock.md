# G402. A silent connection kept the lock for installing, and no process could start

**Found by.** A tester, who attacked the fix of [G306](G306-a-silent-connection-held-up-a-start.md).

**How it showed.** A proxy swallowed the connection on which a starting node checks the ledger's functions. The node tried again after a minute, but never became ready, and no other process could start either.

**Cause.** The lost session stayed in its transaction, with the lock that every start takes.

**Fix.** That transaction first tells Postgres to end it if it is idle for 10 s.

**Test.** `TestASilentInstallationHoldsUpNoOther`.

**Cost.** One more round trip at a start. A process that stalls for 10 s within that transaction must try again.
