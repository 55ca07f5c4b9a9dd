# WR9. A healthy mutator waited behind others' stuck ones

**Found by.** An independent tester of writes.

**How it showed.** After one timeout, a mutator waited 178 s behind sixteen that were stuck, although the backend's pool had room for all.

**Cause.** All writes that had hung took turns at two places.

**Fix.** While it waits for its turn, such a write is offered to the backend, which runs it if its pool has connections to spare.

**Tests.** internal/write/hung_test.go, packages/server/test/room.test.ts.

**Cost.** A small request about every 2 s for each waiting write. With a small pool, or a backend that does not take such offers, the writes still take turns.
