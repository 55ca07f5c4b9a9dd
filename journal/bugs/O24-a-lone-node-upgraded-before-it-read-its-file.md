# O24. A single node upgraded the schema, and then exited over a mistake in its file

**How it showed.** A newer `levada serve` with a misspelt table exited 1. The earlier release, started again, never synced.

**Found by.** A tester of the fixes of K13, U40, O9 and O13.

**Cause.** O13's fix checked that the node was alone before the upgrade, but its file only afterwards.

**Fix.** Such a node first checks its tables and rules in a transaction that it rolls back, as `levada apply` does. A file that equals the stored configuration is not checked, so a migration still keeps no node from starting.

**Test.** The case "serve alone" of `TestACommandThatIsRefusedUpgradesNothing`.

**Cost.** A single node's upgrade runs the installing SQL once more.
