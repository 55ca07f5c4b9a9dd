# PUB1. A note that was moved with a picture was deleted with its old folder

**Found by.** An independent tester who tried other products' reported troubles on Levada.

**How it showed.** Offline, one write moved a note and set its picture, and the next deleted the empty folder. The delete passed, and its cascade took the note.

**Cause.** The test of dependence looked at the values that the waiting write sets, and not at the reference that it takes away.

**Fix.** No write passes another: a write with a file keeps its place in the one queue.

**Tests.** "random writes end alike with and without files" in packages/server/test/files-in-order.test.ts.

**Cost.** See [3140](../3140-one-queue-in-one-order.md): later writes wait for an upload.
