# TF1. In Svelte, a cleanup asked for the former user's client (partly open)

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

**Fix, for the manual's setup.** The provider still calls the function at every read. But while it does so in a cleanup, `clientPerUser` replaces no client, and gives a closed one: see [the decision](../1780-a-cleanup-gets-a-closed-client.md).

**What is left.** A cleanup that calls `clientFor` itself, and a function of the app's own in place of `clientPerUser`. Also one that reads a derived value of a query or the client ([FY1](FY1-a-cleanup-reads-a-derived-value.md)).

**Tests.** former-values.test.ts has the fix, the fading page and the handler. packages/testing/tf1.known.ts has a function of the app's own and a derived value, and is expected to fail.

**Cost.** A cleanup's write as the former user is rejected as `closed`. It used to be queued, by the client that broke the next user's page. A provider keeps the closed clients of its last four users in memory.
