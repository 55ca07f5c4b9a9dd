# H50. A write was reported `unknown` because SQLite filled up before the first connection (narrowed)

**How it showed.** A client with SQLite had queued its first write when the disk filled, before it could store the id that a node had given it. It reported the write as `unknown`, and rejected later ones. The next start applied the write, once.

**Found by.** The black-box check, scene `tabs`, seed 270905.

**Cause.** A client whose storage has failed sent the device's writes only under the stored id. Under any other, the next start might have repeated them.

**Fix.** Such writes carry [their origin](../../protocol/README.md#writes), by which a node knows them under any id. So a client that has its database to itself, and no stored id, now sends them like any queue: first, with their true outcomes, and it deletes them from the device.
If it cannot delete them, the next start sends them again. The node does not run them, and that start reports them as `unknown`.

**Test.** "writes that were queued before the first connection have their true outcomes" in packages/client/test/full.test.ts. The scene holds at that seed, unchanged.

**Cost.** This fix caused [H24](H24-stand-ins-for-deleted-writes.md) and [H25](H25-a-child-lost-its-parent.md), which are fixed. In a browser these writes are still left to another tab or a reload, as [the client's page](../../spec/client.md#when-storage-fails) says.

**What is left.** To mend H25, a queue in which one write uses another's temporary id is again left to the next start. Its writes are `unknown` until then, and new ones are rejected; none is lost.
[H51's fix](H51-a-parent-sent-on-a-full-disk.md) does not reach it, since the next start has another id, and so another ledger row.
Postgres could search the user's other rows for a result with the write's origin. By itself that would let in what is left of H51, and so trade a refusal that loses nothing for a write that can be lost. We built it together with a fix for that rest, and this case passed; but [other writes were applied twice](H51-a-parent-sent-on-a-full-disk.md), so we took it out.
packages/client/test/h50.known.ts shows this case.

**Since then.** This is fixed: see [905](../0905-a-queue-has-one-home.md). The test is now in packages/client/test/full.test.ts.
