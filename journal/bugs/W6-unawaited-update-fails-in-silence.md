# W6. An operation that was not awaited could fail in silence

**Found by.** The review of b9051ec.

**How it showed.** A mutator did not await a `tx.update` of a missing row, and then awaited an insert. The insert alone was saved.

**Cause.** The handler forgot an operation once it had ended, and marked its failure as handled.

**Fix.** It keeps each failure, and rejects the write unless the mutator has attached a handler to that promise, so `try` and `catch` still work. Before the commit it waits one turn of the event loop, for statements that a library begins late.
An ORM's transaction that has not ended by then rejects the write.

**Test.** "what the mutator does not await" in `atomicity.test.ts`.

**Cost.** One turn of the event loop for each mutator.

**Helpers that nobody awaits.** At first, an operation counted as handled if anything awaited it. So half of a write was still saved if the operation was inside an async helper, a `finally` or a `Promise.all`
that nobody awaited, or if such a helper threw an error of its own. Only JavaScript knows of that, as an unhandled rejection, which many frameworks merely log.
The handler now marks the promises that a mutator makes (`trace.ts`), and an unhandled rejection of one of them rejects the write. Any other is left to the app's listeners, or handed back to Node.
That costs an async hook in the backend's process, which adds about 2 µs to each `await` while any mutator runs or hangs.

**A helper that is still waiting** for a timer or another service is [W62](W62-a-helper-was-left-out-of-its-write.md).
Following a mutator needs Node's hooks ([W60](W60-handler-needs-node.md)), and was mended in [W61](W61-watching-disturbs-the-apps-rejections.md).
