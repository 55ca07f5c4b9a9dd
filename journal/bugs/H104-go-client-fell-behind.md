# H104: a Go client with storage fell behind without bound

With `client.File`, a replica of 4 MB and 50 small commits a second, a Go client fell behind by half a second each second, while it said that it was live.
Without storage the same happened if the commits changed a large answer.

**Found by.** A tester of the clients.

**Cause.** The socket's reader took one step for each patch, and a step stores the whole replica and sorts each changed answer. The patches were so small that the socket's buffers hid the backlog from the node, which would have merged them.

**Fix.** The reader puts frames in an inbox, and another goroutine applies all the patches that wait in one step. So the client is about two steps behind, whatever the rate of commits.
The inbox holds up to 4,096 patches or 4 MB. Other messages keep a step of their own.

**Test.** `TestPatchesThatWaitShareOneSave`.

**Cost.** One more goroutine for each socket. `Observer.Shown` may see several patches as one snapshot.

**What is left** is [H132](H132-observed-patches.md). `Observer.Applied` is promised each patch with the snapshot after it, which the lab's checks rely on. A client that sets it still takes a step for each patch, and its comment says so.
Each step still stores the whole replica, so a replica that takes over half a second to store is over a second behind.
