# MUT7. One user's edits had another's given up as too large

**Found by.** An independent tester of writes.

**How it showed.** For a user in 50 teams, an edit of a title became a request of 132 KB, once another user had edited 15 combinations of fields. The backend took 100 KB.

**Cause.** A request has the statements of all the shapes that its mutator has lately needed, and each repeats the claims. After a 413 the node dropped only the guessed rows.

**Fix.** After a 413 it sends only the shapes that this write asks for, deflated if the backend can read that. The guessed rows go last. See [3200](../3200-only-the-app-rejects-a-mutator.md).

**Tests.** packages/server/test/verdicts.test.ts.

**Cost.** Such a write takes a refused request, and one run for each of its shapes.
