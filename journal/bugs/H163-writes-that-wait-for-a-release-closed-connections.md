# H163. Writes that waited for a release closed a connection at each try

**How it showed.** After a column was dropped, 1,000 devices each had a mutator waiting for the backend's release. The backend opened about 2,500 connections in 15 s, and an unrelated mutator took 340 to 385 ms in place of 10.

**Found by.** A tester of the mutators. H18's fix caused it.

**Cause.** The handler discards its connection after any error, since it cannot tell what state that is in. Such errors had been rare.

**Fix.** For this error (`OutOfStep`), the handler rolls back and gives the connection back, as it does for a rejection.

**Test.** "a write that waits for a release costs the pool no connection", in `packages/server/test/releases.test.ts`.

**Cost.** None. Each waiting write is still tried every few seconds, and those tries share the pool with other mutators.
