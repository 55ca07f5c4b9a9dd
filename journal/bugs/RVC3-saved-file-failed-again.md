# RVC3. A saved file could fail again, and then stopped every write with its key

**Found by.** An independent tester of conditions and files, in the new code of [3140](../3140-one-queue-in-one-order.md).

**How it showed.** A photo was saved. A rejected edit that repeated its key was retried, and that second upload was cancelled or refused. From then on, every write with the key was rejected.

**Cause.** A retry makes its files wait again, and the list forgot that the file had ever been uploaded.

**Fix.** The list remembers that. Only a retry waits for such a file or fails with it, and the file leaves the list with its last write.

**Tests.** "a saved file whose second upload is %s stops no other write" in packages/client/test/attachments.test.ts.

**Cost.** None.
