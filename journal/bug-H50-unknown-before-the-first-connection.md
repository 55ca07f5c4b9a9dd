# H50. A write was reported `unknown` because SQLite filled up before the first connection

**How it showed.** A client with SQLite had queued its first write when the disk filled, before it could store the id that a node had given it. It reported the write as `unknown`, and rejected later ones. The next start applied the write, once.

**Found by.** The black-box check, scene `tabs`, seed 270905.

**Cause.** A client whose storage has failed sent the device's writes only under the stored id. Under any other, the next start might have repeated them.

**Fix.** Such writes carry [their origin](../docs/protocol.md#writes), by which a node knows them under any id. So a client that has its database to itself, and no stored id, now sends them like any queue: first, with their true outcomes, and it deletes them from the device.
If it cannot delete them, the next start sends them again. The node does not run them, and that start reports them as `unknown`.

**Test.** "writes that were queued before the first connection have their true outcomes" in packages/client/test/full.test.ts. The scene holds at that seed, unchanged.

**Cost.** None. In a browser these writes are still left to another tab or a reload, as [the client's page](../docs/client.md#when-storage-fails) says.
