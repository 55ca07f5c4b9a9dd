# TF2. In React, a transition closes the shown client

**Found by.** An independent tester of the clients.

**How it shows.** A transition to another user suspends, and is taken back. The first user's page never left the screen, but gets no updates, and its writes are rejected as `closed`.

**Cause.** `clientPerUser` closes the earlier client in a render, which React may throw away.

**Fix.** A mounted provider holds its client. `clientPerUser` closes a client once it is neither held nor the last that was asked for, and looks at each call and each release.
The repeated effects of `StrictMode` and `Activity` release the last client, which stays. The client of an abandoned render closes when the shown user is asked for again.

**Tests.** packages/react/test/transition.test.ts. We also ran two tabs against a node, with writes during and after a transition that was taken back.

**Cost.** Two users' clients are open during a transition. A provider that is left mounted keeps a former user's client open, which the changelog says.
