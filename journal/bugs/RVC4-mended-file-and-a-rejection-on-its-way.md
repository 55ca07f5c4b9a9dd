# RVC4. Mending a file did nothing for a write whose rejection was on its way

**Found by.** An independent tester of conditions and files, in the new code of [3140](../3140-one-queue-in-one-order.md).

**How it showed.** An upload was refused while an earlier write waited for a lock. The app replaced or retried the file at once. The write was rejected all the same, and its file showed as waiting for ever.

**Cause.** The stand-in is sent as soon as the file fails, but `replace` and `retry` looked only at the writes that were kept already.

**Fix.** Both wait until the pending writes are saved or kept. A file that only kept writes name is shown as `failed`. Holding the stand-in back until it is first in the queue would only have narrowed the window.

**Tests.** "%s saves a write whose rejection was already on its way" in packages/client/test/attachments.test.ts.

**Cost.** Online, both calls can take as long as the queue.
