# FT1. A dump without a read-only table cost clients their temporary ids

**Found by.** An independent tester of the fixes to restores. [The fix of CK7](CK7-a-trigger-writes-twice-after-a-restore.md) had caused it.

**How it showed.** The dump lacked a synced table that no client writes. After its restore, a queued edit by a temporary id was rejected as `missing_id`, though the dump had that row.

**Cause.** The functions that `levada setup` makes counted as the app's, so any table that stayed expired every client. And any synced table that stayed made clients forget which real ids their temporary ones had got.

**Fix.** Those functions no longer count. In an app without mutators, clients keep their ids unless they write a table that stayed.

**Test.** `TestATemporaryIDOutlastsADumpWithoutATableThatNoClientWrites`.

**Cost.** None.
