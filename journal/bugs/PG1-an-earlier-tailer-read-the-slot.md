# PG1. An earlier release's tailer read the slot of an upgraded database

**Found by.** A reader of the fix of [PG1](PG1-a-rollback-to-a-savepoint-lost-a-row.md).

**How it showed.** During a rolling upgrade from `ba107268`, a process of that build became the second tailer, or took the slot. It streams open transactions, which can leave out rows.

**Cause.** Nothing kept an earlier release from tailing. Only its use of the first slot was noticed, and only afterwards.

**Fix** (`levada.refuse_earlier_tailer`). Each connection states its release. Postgres refuses an earlier one that holds the slot's lock, or that is about to deliver.
The second tailer of `ba107268` calls no function of ours before a delivery, but it compares a key of the epoch's footing, which has been renamed. Earlier nodes go on following the log.

**Tests.** `TestAnEarlierReleaseNeitherTakesTheSlotNorDeliversAsTheSecond`.

**Cost.** Once the schema is upgraded, sync needs a tailer of the new build, and has no second tailer until there are two.
