# O107. An upgrade to Postgres 18 breaks updates of a table without a primary key

**How it showed.** A synced table had a unique key, no primary key, and a generated column. After a dump from 15 into 18, the app's updates of it failed until Levada had minted an epoch.

**Found by.** A tester of the operator's tools.

**Cause.** Before 18, Levada gives such a table `REPLICA IDENTITY FULL`. The dump brings that and the publication, and 18 refuses updates if the identity has a generated column.

**Why it stayed open.** Nothing was built. No code of Levada's runs during the restore, since event triggers are restored last. So the only fix is to use the key's index as the identity on every version. But then the app's updates fail whenever that index is dropped without the event trigger, as in K8. That would trade a failure at one upgrade for one at ordinary migrations. The guide gives the statement to run before the upgrade.

**Closed** by [979](../0979-four-small-stalls.md).
