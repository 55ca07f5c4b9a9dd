# U41. DDL that a superuser hides from the event triggers

**How it showed.** After `ALTER EVENT TRIGGER ... DISABLE`, a migration and `ENABLE ALWAYS`, the epoch went on, and a partition that had been loaded unlogged lacked its rows for ever. `SET event_triggers = off`,
from Postgres 17, does the same. Other migrations are found by the comparison of every five seconds, and the versions until then have the old rows.

**Cause.** With the triggers installed, nothing else is looked at before a delivery.

**Fix, of the first half.** An epoch's footing has the transactions that enabled the triggers, so the epoch ends once a tailer sees that they have been off.

**Test.** `TestAnEventTriggerThatWasOffForAMomentEndsTheEpoch`.

**Cost.** None.

**Still open.** The setting leaves no trace, in the catalog or in the stream. To be safe from it, a database with the triggers would have to be followed as one without them is, at [that price](../docs/postgres.md#without-the-event-trigger):
Postgres 17 would then refuse the app's updates after a dropped key (K8), for everybody. A look before each delivery beside the triggers is not enough, since the next note of a trigger
would take in the hidden change and call itself exact. Neither was built. A change of a partition that such DDL made does now hide its table, by the fix of [U40](bug-U40-partition-that-came-and-went.md).
