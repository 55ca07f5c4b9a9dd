# FY3. A cleanup in React closed the shown client (open)

**Found by.** An independent tester of the client and its bindings. `21c69ec5` has it too.

**How it showed.** An effect's cleanup called `clientFor(user)` as the user changed. The next user's page stayed empty and rejected writes.

**Cause.** The provider holds its client from a passive effect, and all cleanups of a commit run before that.

**Why it is open.** We built no fix. An insertion effect would hold the client in time, but is not undone in a hidden `Activity`. The former user's client would also run on, since it was the last to be asked for. The manual now says to call `clientFor` only for the provider.

**Test.** packages/react/test/fy3.known.ts is expected to fail.
