# O105. A lone node's restart undid an apply

**How it showed.** `levada apply` was run from another machine, and tightened a read rule. The only node crashed, started again with its old file, and sent users the rows that the new rule hides.

**Found by.** A tester of the operator's tools.

**Cause.** A node without `--log` applied its file whenever that differed from what was stored. It could not tell a file that had been edited from one that an apply had overtaken.

**Fix.** Such a node records the tables, rules and queries with which it has started, in `levada.applied.started_with`. If the next start has the same ones, it applies nothing, and warns as a node of a cluster does.
The record is in Postgres and not in the node's folder, so it also holds for a node that starts with an empty disk, and a restore takes it back together with the rules.

**What lost.** Going by the file's time of change as well, since a container gets a new file at every start. Refusing to start, which would turn each crash into an outage.

**Test.** `TestALoneNodeAppliesItsFileOnlyIfThatHasChanged`.

**Cost.** Suppose that an operator edits the file, applies it without a restart, and later puts the old file back. A restart alone no longer goes back to it: the node warns, and `levada apply` is needed. `levada dev` runs that itself.

**Its limit.** A file that has changed in any of its tables, rules or queries is applied whole, even if it is older than the last apply. So is any file at the first start after the upgrade, or after a restore without the schema levada.
