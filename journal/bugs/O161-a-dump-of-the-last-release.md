# O161. A dump from before the upgrade brought back its loose rules

**How it showed.** A dump was made under the last release. After the upgrade a rule was tightened, and then the dump was restored. Nothing was closed, and a user read 200 items instead of 10. That is [O10](O10-a-backup-brings-back-its-rules.md) again.

**Found by.** A tester of the fix of [O140](O140-later-rules-over-a-backup.md).

**Cause.** There were two.

- Into an empty database: only its epoch shows that a dump was made elsewhere, and the upgrade of the restored schema dropped that before anything had looked. Nodes then took the database for the original of a staging copy ([O144](O144-a-staging-node-changed-production.md)).
- In place: such a dump has no `levada.applied`, so that table stayed, with the later time beside the backup's rules.

**Fix.** An upgrade notes that the epoch is another database's before it drops it. And it sets the time of the last apply to 0 if the schema is of a release that did not keep one.

**Test.** `TestADumpOfTheLastReleaseClosesTablesToo`. Both cases were also run with a dump of the real last release.

**Cost.** None beyond O140's.

**What failed at first.** The script took any table `levada.epoch` for its own. Where the app had one of that name, `levada apply` gave an error about a column in place of the advice to rename the schema. `TestTheSchemaLevadaIsNotMadeWhereItWouldMixWithTheApps` caught that, and the script now looks for the column first.
