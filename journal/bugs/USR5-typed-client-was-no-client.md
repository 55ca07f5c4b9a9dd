# USR5. The examples for files did not compile in an app

**Found by.** An independent tester who built an app for field service from the manual.

**How it showed.** The manual's functions take a `Client`, and the compiler refused the client that `levada init` writes.

**Cause.** Without a schema, the id of an insert had the type `undefined`, which a typed client's id does not fit. The test compiled the examples without calling them.

**Fix.** Without a schema, that id is `unknown`.

**Tests.** "the recipe passes the compiler, with a client that has its own schema" in packages/testing/files.test.ts.

**Cost.** None.
