# FK3. Prisma opened a connection of its own

**Found by.** An independent tester of the fixes to mutators.

**How it showed.** With `pg` pinned at 8.13.1, the manual's Prisma mutator connected to the default Postgres, and the backend's process exited.

**Cause.** The adapter needs a later `pg`, so it got its own copy. It knows a pool by its class, and so took `poolOf(tx)` for connection options.

**Fix.** Read as options, the pool has a `Client` and a `stream` that throw before any socket is made. The message names the two copies of `pg`.

**Tests.** packages/server/test/orm.test.ts.

**Cost.** Such a mutator is rejected until the app has one copy of `pg`.
