# O13. A newer build's command failed, but had already upgraded the schema

**How it showed.** Nodes of an earlier build were serving. A newer `levada apply` with a misspelt table exited 1, and so did a newer `levada serve` that found it was not alone. The nodes then synced nothing.

**Found by.** A tester of the operator's tools.

**Cause.** Both commands upgraded the schema `levada` before they checked anything.

**Fix.** `apply` checks its file in a transaction that it rolls back, and only then upgrades. A node first checks that its folder and its log belong to this database. One without `--log` also upgrades only if no other process is connected.
`TestACommandThatIsRefusedUpgradesNothing` shows it.

**Cost.** A start makes one more connection. A single node that upgrades waits for its predecessor's sessions to end, as one with a changed file already did.
