# H70. A mutator that set its role was rejected if it had a result

**How it showed.** A mutator ran `SET LOCAL ROLE`, as apps with row-level security do, and then returned a value or inserted a row with a serial id. It was rejected with SQLSTATE 42501.

**Found by.** A tester of the clients, by reading. The developer who fixed it reproduced it.

**Cause.** The handler called `levada.report` in the mutator's role, which has no right to the schema `levada`.

**Fix.** The handler notes the role when it claims the write, and takes that role for the call. The mutator then gets its own role back, so that deferred triggers do not run with the backend's rights.

**Test.** packages/server/test/role.test.ts.

**Cost.** One more statement for a mutator that has a result, and two if it has changed its role.
