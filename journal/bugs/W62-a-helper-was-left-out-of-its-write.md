# W62. A helper that still waited for a timer or a service was left out of its write

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** A mutator called an async helper without `await`. The helper slept, or called a service, and then used `tx`. By then the write had been reported saved.

**Cause.** The handler waited only for statements that had been asked for.

**Fix.** It now waits for helpers too (packages/server/src/helpers.ts). A helper is a pending promise that the app's own code made during the mutator, and on which nothing waits. The stack at a promise's making tells whose it is,
and whether it only follows the loser of a race. The app's bare timers of up to a second are waited for as well. The wait ends once `tx` has been left alone for a tenth of `timeoutMs`, which is 2 s.
The write is then saved, and `onError` is told the fix. If a helper uses `tx` after that, the process remembers its mutator, whose helpers then get half of the time that is left, and whose write is rejected if they outlast it.

**What lost.** Waiting for live timers and sockets. A request on a kept-alive connection makes none, and a pool's idle timer or a race's timeout would hold up ordinary mutators for many seconds.

**Test.** packages/server/test/helpers.test.ts.

**Cost.** A stack trace for each promise that a mutator's own code makes. Work that was begun and forgotten on purpose now delays the commit by up to 2 s, with the write's locks and connection held, unless it is begun from a timer after `unref`.
In a bundled backend, a library's code counts as the app's.

**The attack on the fix.** It ran a bundled backend on Node 20 and 24, with Drizzle, Kysely, a new pool, pino and OpenTelemetry. None of them was waited for. Tracing took about 30 µs for each `await`.
But the first fix rejected a write whose helper outlasted 10 s in two runs. A forgotten request to a service for statistics that was down therefore held a connection for 20 s, ran the mutator twice, and lost a good write.
That was worse than the bug, and was replaced by the wait above.

**What is left, and why it stays open.** A helper that waits over 2 s and then uses `tx` cannot be told, until it does, from that request. So the first such writes of each process are saved without that part.
A mutator may also hand a plain callback to an emitter, or to a timer that is far off. One such callback will use `tx`, and another will only log or abort a request. Until it runs, the two mutators have made the same
calls, and it may never run. To wait for it or to reject would refuse every mutator that adds a listener or sets a timeout. Outside Node the same holds for all helpers, since nothing shows their promises. The late use of `tx` throws.
packages/server/test/w62.known.ts shows this.

**A second look** tried the garbage collector as the judge: reject the write if anything still holds `tx` once the mutator has returned. In a small experiment on Node, with a weak reference and a forced collection, that told a late
use of `tx` from a bare forgotten request. But it also found `tx` held by the forgotten request as soon as the mutator had any other closure over `tx`, such as `items.map((item) => tx.insert(…))`, since the closures of a scope share their variables.
So it would reject good writes, at the price of a full collection, and only on Node.
