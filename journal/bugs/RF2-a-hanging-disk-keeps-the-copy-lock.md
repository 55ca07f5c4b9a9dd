# RF2. A node whose disk hangs keeps the copy lock (open)

**Found by.** An independent tester of the core.

**How it showed.** One node's disk was frozen, and the slot was dropped. That node took the lock for the repair, and the others' clients stayed stale until its disk thawed. It showed in 3 of 3 runs with separate log servers, and in 0 of 5 with `--cluster`.

**Cause.** [The holder steps aside](RE3-a-slow-node-kept-the-copy-lock.md) only if Postgres has scans that wait for it. This one hangs as it makes a scratch file, before any scan.

**Test.** `TestANodeMayCopyBesideOneThatHangsBeforeItsScan` is expected to fail. Its holder does nothing, in place of a frozen disk.

**Weighed, and not built.** Stepping aside whenever there is no scan. A healthy node that builds its indexes, or waits for a snapshot, looks the same to Postgres, so every large copy would be read twice. A fix needs a measure of the holder's own progress.
