# N3-partition. The restore of one partition took back a saved write silently

**Found by.** The journal admitted it, and an independent tester of the records reproduced it.

**How it showed.** A partition was dropped and restored from its dump. No client was told, and `levada status` passed.

**Cause.** The seal had only whole tables.

**Fix.** The seal also has each partition, by its name and bounds. If a dropped one is attached again as another object, the table counts as replaced. A dump always uses `ATTACH PARTITION`, and the catalog tells that from `PARTITION OF`, which makes an empty partition and needs no command.

**Tests.** `TestWritesWaitAfterThePartitionOfADumpHasBeenAttached`.

**Cost.** A migration that swaps a partition in just that way needs `levada resume --migrated`. Without event triggers, writes wait only once a tailer has looked.
