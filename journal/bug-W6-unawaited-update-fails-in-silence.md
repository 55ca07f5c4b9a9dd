# W6. An operation that was not awaited could fail in silence

**How it showed.** A mutator did not await a `tx.update` of a missing row, and then awaited an insert. The insert alone was saved.

**Cause.** The handler forgot an operation once it had ended, and marked its failure as handled.

**Fix.** It keeps each failure, and rejects the write unless the mutator has attached a handler to that promise, so `try` and `catch` still work. Before the commit it waits one turn of the event loop, for statements that a library begins late.
An ORM's transaction that has not ended by then rejects the write.

**Test.** "what the mutator does not await" in `atomicity.test.ts`.

**Cost.** One turn of the event loop for each mutator.

**What is left.** If an async function of the app awaits the operation, and nobody awaits that function, the handler cannot tell it from a `catch`. JavaScript reports an unhandled rejection then.
