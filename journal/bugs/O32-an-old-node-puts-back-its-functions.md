# O32. A node that restarted before its upgrade stopped the upgraded nodes' mutators

This bug is fixed for upgrades from `5deba89b` on, and open for those from earlier builds. A rolling upgrade from `5deba89b` was run under mutators, with an old node restarting in the middle, and every write was saved.

**How it showed.** In a rolling upgrade, an old node restarted. Every mutator on the new nodes then waited until another new node started. Nothing was lost.

**Found by.** A tester of the fix of [O4](O4-writes-repeated-after-a-dump-without-the-schema.md), which gave tickets a new form.

**Cause.** `write.Install` replaced the ledger's functions whenever they were not its own. The old `levada.read_ticket` refuses the new tickets.

**Fix.** `write.Install` does nothing if `levada.meta.version` is above its own. So a release that changes the ledger's functions must raise that version.

**What is left.** Builds that are already out cannot be changed. The changelog says to restart an upgraded node. Running nodes could look at the functions every few seconds and put their own back. That was not built: it would be a further loop that must keep out of restores, for the sake of one upgrade. The new ticket stays, since without it a restore can repeat a write.

**Tests.** `TestAnEarlierReleaseLeavesALaterOnesFunctionsAlone`. `TestANodePutsBackTheFunctionsThatTheLastReleaseHasReplaced` is expected to fail.

**Cost.** Two more queries as a node starts.
