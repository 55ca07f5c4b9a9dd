# T30. A role outlived its mutator, and a session authorization was rejected

**How it showed.** A mutator ran `SET ROLE` without `LOCAL`, and committed. Its connection went back to the pool in that role, so the next write on it failed once, and was tried again.
A mutator that ran `SET LOCAL SESSION AUTHORIZATION` and had a result was rejected with SQLSTATE 42501.

**Found by.** A tester of [H70's fix](H70-a-mutator-that-set-its-role.md). Before that fix, the first case was rejected if it had a result, and left its role behind if it had none.

**Cause.** The handler took its own role back only for the call of `levada.report`, and only the role.

**Fix.** After every mutator the handler reads both settings. If either has changed, it sets its own for the session, reports the result, and sets the mutator's until the commit, for deferred triggers.
All of that is inside the transaction, so no statement can fail after the commit.

**Test.** "however a mutator takes a role, it commits in that role, and the next write has the backend's" in packages/server/test/role.test.ts.

**Cost.** A mutator that has no result now takes one more statement too. One that has changed its identity takes two more again. Other settings that a mutator makes without `LOCAL` still stay on the connection.
