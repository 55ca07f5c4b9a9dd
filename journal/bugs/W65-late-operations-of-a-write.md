# W65. `client.write` saved only the early operations of a function that started async work (narrowed)

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** In `client.write((rows) => { rows.insert(…); items.forEach(async (item) => { await …; rows.insert(…) }) })`, the first insert was saved, and the others threw.

**Cause.** The function returns nothing that shows its work, so the write was stored at once. This is what remained of [C17](C17-async-write.md).

**Fix.** Such a write is shown at once, but stored only after 256 microtasks. An operation that comes until then withdraws it: it is rejected as `late_operation`, also if it had no early
operation, and later writes go on. That covers work that waits only for promises.

**Test.** "is rejected whole if more come after an await" in packages/client/test/isolation.test.ts.

**Cost.** Those microtasks, for each `client.write`.

**What lost.** To wait for a timer would catch a little more. But a page that is being closed, or an app in the background, may never get that timer, and would lose the write.

**What cannot be fixed.** Take a function that makes one operation, and another that makes the same one and also starts a request, after which it makes a second. Until the request is answered, the client sees
the same calls and the same result from both, since JavaScript does not tell who still holds `rows`. The first must be saved within a bounded time, and the request can take longer than any bound.
packages/client/test/w65.known.ts shows this, and is expected to fail.

**What an attack tried.** 100 writes, a third of them by `client.write`, with the client closed at once: all were stored, and saved in order.

**A second look** found no refusal that spares ordinary use. The function's source could be searched for `async` or `then`, but a helper or a compiler hides those, and a function that only starts a request for statistics would be refused.
The garbage collector could tell whether anything still holds `rows`, but a page cannot run it, and [it also keeps what no callback uses](W62-a-helper-was-left-out-of-its-write.md). The late operation itself is refused clearly: it throws.
