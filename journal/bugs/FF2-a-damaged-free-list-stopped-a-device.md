# FF2. A damaged free list stopped a SQLite device at every start

**Found by.** An independent tester of the fixes to devices.

**How it showed.** With the first page of the free list overwritten, sync and new writes stopped, and the status asked for room.

**Cause.** Salvage made a new table, which takes a page from that list.

**Fix.** If the move meets a malformed page though every record was read, the driver runs `VACUUM`, which reads no free list, and changes nothing if it fails.

**Tests.** packages/client/test/salvage.test.ts.

**Cost.** It needs room for a copy of the file.
