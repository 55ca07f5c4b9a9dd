# RF2. A node whose disk hung kept the copy lock

**Found by.** An independent tester of the core.

**How it showed.** One node's disk was frozen, and the slot was dropped. That node took the lock for the repair, and the others' clients stayed stale until its disk thawed. It showed in 3 of 3 runs with separate log servers, and in 0 of 5 with `--cluster`.

**Cause.** [The holder stepped aside](RE3-a-slow-node-kept-the-copy-lock.md) only if Postgres had scans that waited for it. This one hung as it made a scratch file, before any scan.

**Fix** (internal/pg/upstream/copylock.go). The holder also writes and flushes a scratch file once a second. If that has not returned in ten of its looks, it steps aside in the same way.

**Tests.** `TestANodeMayCopyBesideOneWhoseDiskHangsBeforeItsScan` and `TestANodeWithASoundDiskKeepsTheLockWithoutAScan`.
With two real nodes, one of them on a frozen ext4, the other had its repair after 11 s. Without the fix it had none after 45 s.

**Cost.** One flush a second while a node has the lock. If a flush takes over 10 s, a second node may read Postgres too. There is still only one second lock.

**Turned down.** Stepping aside whenever there is no scan. A healthy node that builds its indexes, or waits for a snapshot, looks the same to Postgres, so every large copy would be read twice.
To try the disk in the loop that keeps the lock's session alive is shorter, but then each node with a busy disk would lose the lock altogether, and all would read Postgres at once.
