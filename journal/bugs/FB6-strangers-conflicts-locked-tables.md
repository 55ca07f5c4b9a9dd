# FB6. Mutators that locked different rows failed each other, and then locked tables

**Found by.** An independent tester of the mutators' fixes.

**How it showed.** 30 users each locked their own list, counted its items and added one. They saved 95 to 165 writes in 20 s, where the last release saved 821.

**Cause.** The fix of WR5 runs such a mutator as `serializable`, whose conflicts go by index pages. After a few conflicts, the handler locked the tables against every writer.

**Fix.** Only in part. Unless the app has chosen `serializable`, such a conflict goes back to the node, and locks no table. The conflicts remain, as a known issue: one run of the same load saved 170 writes.

**Tests.** packages/server/test/locks.test.ts, and fb6.known.ts for what remains.

**Cost.** A slow mutator can keep losing to faster neighbours for as long as they write.

**Turned down.** Going back to `repeatable read` would bring back WR5's wrong answers.
[1410](../1410-a-lock-that-comes-after-the-snapshot.md) has the other designs, and why each fails.

**Why it stays open.** The conflicts are what stands in for knowing that a lock's last holder committed after the snapshot. [WR5](WR5-lock-after-the-snapshot.md) has two histories that show why the handler cannot know that.
Postgres's error names neither the other transaction nor its locks, so a false conflict cannot be told from a true one, and the failed transaction could not go on anyway.
