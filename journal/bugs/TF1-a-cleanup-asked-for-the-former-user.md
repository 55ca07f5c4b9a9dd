# TF1. In Svelte, a cleanup asked for the former user's client (open)

**Found by.** An independent tester of the clients.

**How it showed.** A component read a query in `onDestroy` or an effect's cleanup. After a change of user, other lists were empty and `complete`. After a logout, the user's rows were stored again.

**Cause.** `provideLevada` called the app's function at every read. A cleanup sees the former values of state, so that was `clientFor(formerUser)`, which closes the new client and makes another.

**What failed.** A provider kept what the function gave, and called it only in one effect and at a component's set-up (f4a8b1af). That put the client behind the state from which it comes.
An independent tester of that fix found four regressions, so we reverted it:

| find | when | what happened |
|---|---|---|
| FS2 | Async mode defers the effect until its batch commits. | The new user was shown the former user's rows. |
| FS3 | A discarded `fork` has set up a component. | The page kept the fork's client, and wrote as its user. |
| FS6 | A query's argument and the snapshot change together. | The new snapshot was ignored. |
| FS7 | The user changes while the provider fades out. | The effect never ran again, so the page kept the former user's client. |

A handler that had just changed the user also wrote as the former one. A derived value does not help, since Svelte computes that again in a cleanup.

**What is left to try.** Call the function at every read, except in a cleanup. We know of no public way to tell a cleanup from a handler: both are untracked.

**Tests.** packages/testing/tf1.known.ts is expected to fail. former-values.test.ts guards the fading page and the handler.
