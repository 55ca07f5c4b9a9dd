# FL2. A table's oldest keys hid the place of the id

**Found by.** An independent tester of the fixes to restores.

**How it showed.** A queued edit of the lost `ORD-20270109-26` overwrote the new order with that key. Orders were numbered within their day. It also happened where `INV-17-2026` had given way to `INV-2027-1301`.

**Cause.** A regression from the fix of [FG4](FG4-a-keys-year-was-taken-for-a-lost-id.md). `levada.ids_in_sql` drops each place that varies less than another among 200 rows. That is right only if the sequence never restarts and keeps its place.

**Fix.** The backup lists such keys, and a write is judged by that list. [1500](../1500-a-backup-lists-its-computed-keys.md) has the design and its cost. The sampling is deleted.

**Tests.** The case "its form is another" of `TestAQueuedWriteReachesOnlyTheBackupsRowsByAComputedKey`.
