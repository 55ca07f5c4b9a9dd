# C17. An async function in `client.write` saved only a part

**Found by.** The review of b9051ec.

**How it showed.** `client.write(async (rows) => …)` was reported saved, but only the operations before the first `await` were sent.

**Cause.** The function's result was ignored, and `rows` went on taking operations into a list that had already been stored.

**Fix.** `client.write` throws, and writes nothing, if the function returns a promise, or a list with one, as `map(async …)` does. `rows` throws once the function has returned.

**Test.** packages/client/test/isolation.test.ts.

**Cost.** None that we know of.

**What lost, and what remains.** A function that starts async work without returning it, as `forEach(async …)` does, cannot always be recognised in time.
That is [W65](W65-late-operations-of-a-write.md).
