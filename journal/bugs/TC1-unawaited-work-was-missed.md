# TC1, TC4, TC5. The commit did not wait for some unawaited work

**Found by.** An independent tester of clients and connectors.

**How it showed.** A write was saved without its unawaited inserts if the mutators were installed under `node_modules`, or the handler was minified. An unawaited transaction of Kysely's ended the backend's process.

**Cause.** The handler told the app's work by file names, and its own promises by a class name. An open transaction ended the wait at once, and its later failure had no listener.

**Fix.** A package's work is waited for like the app's. The class is compared by the name that it has at run time.
An open transaction is waited for like any helper, and the helpers of a failed mutator are followed until its time is up.

**Tests.** packages/server/test/installed.test.ts.

**Cost.** Each write in which a library leaves work running waits for that, for up to 2 s. Drizzle, Kysely, Prisma and `pg` leave none in the tests.

**What failed.** The first fix excused a package whose work had once left `tx` alone. A helper that writes only sometimes then lost its write.
