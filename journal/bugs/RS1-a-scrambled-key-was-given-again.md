# RS1. A queued write reached a new row by a lost row's scrambled key

**Found by.** The project's own review of [1420](../1420-a-backup-knows-its-ids.md).

**How it showed.** A key's default was `nextval('s') * 829348951234567 % 999999999999989`. After a restore of files, the app's first insert got a lost row's key, and a queued delete removed that new row.
With keys of 31 bits, the node took one for the sequence's value and moved the sequence there. The delete of a row of the backup was then rejected.

**Cause.** `levada.names_lost_row` takes an existing row whose id is above its sequence for one that the app numbered itself. The backup records only a highest id, which says nothing of such keys.

**What failed.** We refused such a row if it was younger than the cut. That also refused a write to a row of the backup that had been updated since, which is [TP1](TP1-an-update-made-kept-rows-count-as-lost.md) again.
It would do so for every id above its sequence, as those are that are made from the time and never repeat. So we undid it.

**Fix.** The backup lists such keys, and a write is judged by that list. [1500](../1500-a-backup-lists-its-computed-keys.md) has the design and its cost.

**Tests.** The case "scrambled" of `TestAQueuedWriteReachesOnlyTheBackupsRowsByAComputedKey`.
