# RE1. Postgres's full disk cost the slot

**Found by.** An independent tester of the core.

**How it showed.** Postgres's disk was full for 30 s. Levada dropped its slot after two seconds and could make no other, so the restart that gave Postgres room ended the epoch.

**Cause.** The fix of PG2 blames a commit for any three errors of Postgres in a row. Every stream writes a small file now and then, whatever it decodes.

**Fix** (internal/pg/upstream/stuck.go). Before it gives the slot up, the tailer has Postgres make and drop a temporary slot. If that finds no room, the slot stays.

**Tests.** `TestASlotIsKeptWhilePostgresHasNoRoomForAnother`. In the tester's case, on a real full disk, the epoch was kept.

**Cost.** The slot keeps its WAL on a disk that is full already, as it did at `ba107268`.

**Turned down.** Never blaming a commit for a lack of resources. One whose spill does not fit the disk would then stop all sync for ever.
