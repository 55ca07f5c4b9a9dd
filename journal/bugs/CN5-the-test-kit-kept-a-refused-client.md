# CN5. The test kit kept a refused client for the next test

**Found by.** An independent tester of the Go client and the connectors.

**How it showed.** After a test of a ban, the next test's read threw, and the banned write was later saved in its rows.

**Cause.** The kit kept the client, with its error and its queued write.

**Fix.** It closes a client as soon as that is refused, and makes another for the next question.

**Tests.** "a user who was refused in one test is served in the next, without the refused write" in packages/server/test/sandbox.test.ts.

**Cost.** None.
