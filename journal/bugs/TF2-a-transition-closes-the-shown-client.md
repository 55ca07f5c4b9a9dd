# TF2. In React, a transition closes the shown client (open)

**Found by.** An independent tester of the clients.

**How it shows.** A transition to another user suspends, and is taken back. The first user's page never left the screen, but gets no updates, and its writes are rejected as `closed`.

**Cause.** `clientPerUser` closes the earlier client in a render, which React may throw away.

**Why it is open.** We built no fix. What is left to try: a mounted provider holds its client, and `clientPerUser` keeps a held client until it is let go. That must outlast the repeated effects of `StrictMode` and `Activity`, and close the client of an abandoned render.

**Test.** packages/react/test/tf2.known.ts, which is expected to fail.
