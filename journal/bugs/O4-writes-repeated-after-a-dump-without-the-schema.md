# O4. After a dump without the schema `levada` was restored, writes were applied twice

**How it showed.** The dump had writes that were committed but still pending at their clients. It was restored under running nodes, and in 8 of 10 runs some clients' writes were applied again.

**Found by.** A tester of the operator's tools.

**Cause.** The new installation has a new secret, so an old client id should be told `client_expired`. But a client that reconnected at once had its id checked under the old secret, waited for the new copy, and met an empty ledger. It was told `ledger_behind`, and sent its writes again under a new id. A write on an old socket could also reach the new ledger before the node had heard of the new epoch.

**Fix.** A node checks the id again once it has a copy. And it uses only the ledger that its copy is of, which it knows by the table's OID: row writes, mutators' tickets, `levada.retire` and the check of an old id all name it. The node reads the secret and that OID both before and after it finds the epoch.

A horizon at the time of the installation lost: it would expire the fresh ids of a node whose clock is behind Postgres's. Adding the OID to the name of the history lost too: in a rolling upgrade, old and new processes would disagree on it, and writes would wait.

**Tests.** `TestAClientThatWaitsForACopyOfAnotherInstallationIsExpired`, `TestANodeUsesOnlyTheLedgerThatItFollows`.

**Cost.** One lookup in Postgres's catalog cache for each write, which was not measured. The ticket has one more field; the old form is still accepted.
