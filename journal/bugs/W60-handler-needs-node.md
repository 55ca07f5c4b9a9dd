# W60. The mutator handler no longer loaded outside Node

**Found by.** A developer or a tester of earlier fixes; which of them was not recorded.

**How it showed.** After the second fix of W5 and W6, a bundle of `@levada/server` for a browser or an edge runtime did not build. Where Node's hooks do nothing, a mutator that rolled back to its own savepoint after a timer was rejected.

**Cause.** `trace.ts` imported `node:async_hooks`, read `process` as it loaded, and trusted the hooks.

**Fix.** It asks `process.getBuiltinModule` for the hooks, and tries them once. If they fail that, and on Bun and Deno, the handler goes by the order of statements, as it did before that fix.

**Test.** packages/server/test/runtimes.test.ts, with simulated runtimes.

**Cost.** Outside Node, and before Node 20.16 or 22.3, the second fixes of W5 and W6 do not apply (docs/limits.md, and W62).
