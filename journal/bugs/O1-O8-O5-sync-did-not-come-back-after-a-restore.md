# O1, O8 and O5. After a restore under running nodes, sync did not come back

**How it showed.** After a dump without the schema `levada` (O1), or a backup from before an upgrade of Levada (O8), nothing was synced until a process was restarted. Where the schema was installed again, every mutator waited until an operator repeated the grants (O5).

**Found by.** A tester of the operator's tools.

**Cause.** A tailer installed again only if the schema was wholly absent. The store of records had made it meanwhile, for its own table, and nothing looked at the version after the start. The new `levada.claim` had no grants.

**Fix.** Before it takes the slot, a tailer asks what a first start asks: which version is installed. Any tailer upgrades an earlier one, and the slot's last holder installs a missing one. The store of records makes its table only while the installation is whole. The holder notes every 5 s which roles may call `levada.claim`, and grants them that again.

**Tests.** `TestARestoreWithoutTheSchemaLevadaIsFollowedThoughAnEmptyOneWasMade`, `TestARestoreOfAnEarlierReleasesSchemaIsFollowed`, `TestARestoreWithoutTheSchemaLevadaKeepsTheBackendsGrants`.

**Cost.** One more small query with each look at the catalog. If every process was stopped for the restore, nobody knows the grants, and the operator must repeat them.
