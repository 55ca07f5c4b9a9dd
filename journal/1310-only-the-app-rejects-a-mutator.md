# Only the app's verdict rejects a mutator

**Problem.** The backend judged every error by its SQLSTATE alone. So a failure of one of Levada's statements rejected the write whenever its code was not on the list of passing ones, as 42P03 was not ([WR6](bugs/WR6-cursor-left-by-commit.md)).

**Choice.** Who asked for a statement decides. `Session.query` is Levada's, and any failure of it makes the write wait, with a 503 that the node never counts. Only `Session.forApp` can reject: the mutator's statements, and `COMMIT`, which runs its deferred constraints.
There too, an error from inside one of Levada's functions makes the write wait. The report of the result therefore no longer travels with `COMMIT`, which costs a round trip for each mutator that has a transaction of its own.
The test is packages/server/test/own-statements.test.ts.

**Kept.**

- A backend that answers "done" without a claim still gets the write rejected. Waiting would run its effects again at every retry. So the node sends no mutator while the write before it may have been lost in a failover, when an honest claim could return false.
- The cursor `WITH HOLD` stays, since nothing else runs after the last deferred trigger and can still undo the commit. Behind a pooler, only the session's next claim can close one that a failed commit left.
