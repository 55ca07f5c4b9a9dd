# FV2. A write that Postgres had kept was called rejected

**Found by.** An independent tester of the fixes to restores, as a gap in that of CK6.

**How it showed.** After a restore, a doubted edit by a temporary id went through a node of `ba107268`. It ended as `rejected`, though its table had it.

**Cause.** The client had forgotten the real id, and sent a stand-in. It read that one's rejection before it asked whether the write was in doubt.

**Fix.** It asks that first.

**Test.** "a doubted write whose stand-in…" in packages/client/test/doubted.test.ts.

**Cost.** Such a write is `unknown` even if a new node could tell that it was not applied.
