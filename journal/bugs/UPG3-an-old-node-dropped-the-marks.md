# UPG3. A schema lost its marks in a node of the last release, and upgraded nodes served a hidden row

**Found by.** An independent tester of rolling upgrades.

**How it showed.** Between two restarts of a rolling upgrade, a migration dropped and added the column that a read rule tests. The first node closed the table. The other two showed a hidden row to everybody, also once they had been upgraded. With a name that had passed on, all three gave `complete` rows that lacked columns.

**Cause.** `partial`, `replaced` and `borrowed` are new fields of a schema. An old node stores a schema without them, and gives it so to a peer that repairs its copy. Later schemas come as differences, so nothing brought them back.

**Fix.** A table that has any such mark also has them under one key of `lacks`, which old nodes keep. Reading a table takes them from there.

**What failed.** A new format of the copy would have been simpler, but every node would have copied all tables in the middle of the upgrade.

**Tests.** `TestWhatAMigrationHasClosedStaysSoThroughANodeOfTheLastRelease`, and the tester's script with the real nodes of `f8299e67`.

**Cost.** A second spelling of three fields, for as long as that release can be upgraded from. An old node serves by its own rules until its restart.
